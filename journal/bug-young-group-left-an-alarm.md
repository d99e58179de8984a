# A matching group that was added after a restore left an alarm

Found by a model that tested the operator's tools. Order management's note said "results-2 is not available (trimmed)" until that group's first result. Trading worked.

**Cause.** The leader began to read the new stream from 0, and failed when `setup` moved both ends to the generation's start. Its next reading was sound, but only a result cleared the note.

**Fix.** A reading that starts from such a new beginning clears it. This costs nothing.

**Test.** `YoungGroupTest.oneThatIsAdded*`.
