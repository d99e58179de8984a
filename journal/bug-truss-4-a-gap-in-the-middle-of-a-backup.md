# truss-4: a later backup fills a gap that ends before it does

Found by a model that tested the operator's tools. Both ledgers lost their databases, recorded a gap, and got later rows from the bus. An older backup was restored, which made the gap `unproved`.
One ledger was then emptied and given a later backup with `restore --record-only`. The finished day gained the gap's entries. This breaks LED-11.

**Cause.** `GivenUpRows` asks the ledgers only for the backup's last row, and takes it for proof that nothing before was given up. The plan does not help, since it calls such a record whole.

**Narrowed.** Since [truss-3](bug-truss-3-entries-behind-an-excused-gap.md) the day is not given at all if it has an entry behind the gap. So the bug needs later rows that move no funds.

**What failed.** 47654343 read the other ledgers' copy of the backup's last generation, and cut the backup at the first `unproved` gap. That closed this case while another ledger had the gap.
It caused [soffit-1](bug-soffit-1-rows-behind-a-gap-were-left-out.md), which ebbbcf88 mended for one gap, and [soffit-2](bug-soffit-2-one-ledgers-stale-gap.md), a wrong statement no less bad than this one. Both commits are reverted.

**What to try.** One ledger's gap does not show that no statement had the rows. The restore's plan should list what no ledger had, and be the only judge of it.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupFillsNoGapThatEndsBeforeItDoes`, an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md). The planner counts nothing from the first hole on, whoever fills it later. The test is no longer marked. A hole that 0.6.0 excused has no cutoff, and can still be filled through an emptied ledger.
