# corbel-2: a maker's fill that nobody published is missing from the day

Found on real processes by a model that tested the recovery fixes. oms-2 died with an order on its way to matching. The maker in oms-1 got its fill and spent the proceeds. After a restore, its day lacked the sale and had a negative balance. This breaks LED-10.

**Cause, by reading.** `RecordProof` takes the bus's tail of trades-2 for the end. Nothing compares the results that oms-1 had settled with those that trades-2 covers.

No fix was tried.

**Test.** `RestoredOntoEmptyLedgersTest.noEntryIsPrintedBehindAFill*`, an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md). With several groups, nothing after the backup counts unless every group was heard and all had settled the same results. The test is no longer marked, and also requires that the day is printed.
