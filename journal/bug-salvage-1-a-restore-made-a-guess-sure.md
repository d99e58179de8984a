# salvage-1: a restore made a guessed date sure

Found by a model that tested the fix of [JN-12](bug-jn-12-slow-clocks-at-a-restore.md). No release has it. A host rebooted with a fast clock, and was restored. No alarm was raised, an unfinished day printed as final, and with a clock ten years fast the ledger deleted that day's requests.

**Cause.** That fix started the restored date at the last time that anything showed. A group takes its clocks for a guess only if they are far past its log, so the guess was gone. On one machine the restore wrote that evidence itself, by running order management on the fast clock.

**Fix.** The date again follows only closings, which are never made under a guess. The last time goes to the floor of shared accounts' IDs alone.

| Option that lost | Why |
| --- | --- |
| Carry each place's mark of a guess | Trades, matching's log and the record of requests have none |
| Start at that time, and mark it as a guess | On corrected clocks the venue would then start years ahead |

**Test.** `RestoreInventoryTest.theFloorOfSharedIds...` asserts that the plan's date does not follow the last entry.
