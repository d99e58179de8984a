# crate-2: a later backup is restored without its rows

Found by a model that tested the operator's tools. A stale standby was promoted, and then a later backup of the old site was restored. The balances had its trade and deposit again, but no ledger had their rows.
The statement showed one `restore` line for both, and `verify` passed.

**Cause.** No backup fills an `unproved` gap, since statements were given without those rows ([cellar-2](bug-cellar-1-2-restore-onto-empty-ledgers.md)).

**What to try.** Filling the gap changes the finished day of the first restore, which is worse. The rows must be stored, and yet be left out of the statements before the second restore. No table can say that yet.

**Test.** `RestoredOntoEmptyLedgersTest.norWhenTheWholeVenueIsRestoredFromIt` ends with a check that is expected to fail.

## How it ended

Fixed by [the cutoff](restore-cutoff.md). The ledgers get the later backup whole. The first restore's cutoff keeps those rows out of its day, and the second restore's day shows their sum as `restore`, which is what happened to the balances then. The test is no longer marked.
