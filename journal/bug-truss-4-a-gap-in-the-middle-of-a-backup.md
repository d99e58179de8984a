# truss-4: a later backup fills a gap that ends before it does

**Fixed, unless no ledger that can be read has the gap.**

Found by a model that tested the operator's tools. Both ledgers lost their databases, recorded a gap, and got later rows from the bus. An older backup was restored, which made the gap `unproved`.
One ledger was then emptied and given a later backup with `restore --record-only`. The finished day gained the gap's entries. This breaks LED-11.

**Cause.** `GivenUpRows` asks the ledgers only for the backup's last row, and takes it for proof that nothing before was given up. The plan does not help, since it calls such a record whole.

**Narrowed.** Since [truss-3](bug-truss-3-entries-behind-an-excused-gap.md) the day is not given at all if it has an entry behind the gap. So the bug needs later rows that move no funds.

**Fix.** If the ledgers are in a later generation than the backup, `GivenUpRows` reads their copy of its last generation, and cuts the backup at the first `unproved` gap.

**Cost.** Restoring a backup from before the last lossy restore reads that generation's record once more.

**Left.** If every ledger has been emptied, only the plan could show the gap, and it lists none. The planner would have to read each ledger's gaps, which no call gives it short of reading the whole record.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupFillsNoGapThatEndsBeforeItDoes` failed without the fix. It ends with what is left, as an expected failure.
