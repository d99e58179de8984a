# truss-4 (open): a later backup fills a gap that ends before it does

Found by a model that tested the operator's tools. Both ledgers lost their databases, recorded a gap, and got later rows from the bus. An older backup was restored, which made the gap `unproved`.
One ledger was then emptied and given a later backup with `restore --record-only`. The finished day gained the gap's entries. This breaks LED-11.

**Cause.** `GivenUpRows` asks the ledgers only for the backup's last row, and takes it for proof that nothing before was given up. The plan does not help, since it calls such a record whole.

**Narrowed.** Since [truss-3](bug-truss-3-entries-behind-an-excused-gap.md) the day is not given at all if it has an entry behind the gap. So the bug needs later rows that move no funds.

**What to try.** No fix was built. Reading the other ledgers' whole generation would find the gap, but would slow every restore. A call that lists a ledger's gaps would not. Plans would have to list them too, for when every ledger is emptied.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupFillsNoGapThatEndsBeforeItDoes`, an expected failure.
