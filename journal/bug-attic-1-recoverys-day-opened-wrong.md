# attic-1: the recovery's own day opened with balances that the account did not have

Found by a model that tested the fix of [cellar-1](bug-cellar-1-2-restore-onto-empty-ledgers.md). The day whose end was lost was refused, but the next one opened with the backup's balances.

**Cause.** Only a day's last midnight was checked against an `unproved` gap.

**Fix.** So is its first.

**Cost.** If a midnight lies between the last kept entry and such a recovery, the recovery's own day has no statement either. The next day has.

**Test.** `RestoredOntoEmptyLedgersTest`.
It was seen to fail if a day's first entry is not checked.
