# An abandoned promotion spoiled the standby's ledger

Listed by a model that read the journal. `promote` took the far ledger over the jump in IDs before it edited the cluster's file. If it stopped in between and the keeper was started again, that ledger was beyond the copy for good.

The command also gave up the keeper's lock before the edit, so a supervisor could start the keeper again with the old file.

**Fix.** The edit comes first, under the lock, and decides the promotion. The ledger is written after it. A repeated command makes the same cut again for that, and no keeper starts once the file has the promotion.

**Test.** `InterruptedMovesTest.aPromotionIsFinishedAfterAKillAtEachStep`, which begins with a ledger that cannot be opened.

**Cost.** A repeated `promote` replays the keeper's log again.
