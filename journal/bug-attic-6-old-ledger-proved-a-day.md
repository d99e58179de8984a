# attic-6: a ledger from an old copy of its disk counted as proof

Found by a model that tested the fix of [cellar-1](bug-cellar-1-2-restore-onto-empty-ledgers.md). The ledger came back with one change more than the backup, and the finished day was rewritten.

**Cause.** That fix took the record for whole if every ledger had a row from after the backup. That was a guess.

**Fix.** That rule is deleted. Only order management or the bus can show where a stream ended.

**Cost.** If both are lost, or some changes were never published, even intact ledgers give no statement across a midnight between their last entry and the restore.

**Test.** The second case of `RestoredOntoEmptyLedgersTest`.
It was seen to fail if a ledger with a row from after the backup counts as proof.
