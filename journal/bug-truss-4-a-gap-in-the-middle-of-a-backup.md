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

Fixed by [the cutoff](restore-cutoff.md). The planner counts nothing from the first hole on, whoever fills it later. The test is no longer marked.

## The holes of 0.6.0

A hole that 0.6.0 excused has no cutoff, and could still be filled through an emptied ledger. The others then copied its rows, so that nothing showed afterwards that the day had changed.

**Cause.** The stored jump stood in for a cutoff by itself. But it says only where the rows ended, and its cause was copied to ledgers that had other rows before that end.

**Fix.** The jump stands in for a cutoff only together with the holes before it (`ExcusedHoles`). A ledger names them whenever it answers with that jump.

- Of the ledgers that know the jump, only what all lack was left out. So the rows of soffit-2, which one ledger had at the restore, still count and are still copied.
- If any other ledger has a row in such a hole, `Copies` gives the jump without its cause. The day then fails with the way out, and a backup taken meanwhile carries no cause either.
- A ledger takes the cause over only if it has the same holes, and does not fill a hole that the restore left out.

| Not chosen | Why |
| --- | --- |
| Refuse the later backup | It guards one way in. With every ledger emptied, nothing says that the backup is from before such a restore |
| Hide the hole's rows, and print | That is soffit-2 again, once the ledger that had them is emptied and given a backup |
| Refuse whenever any ledger has an excused hole that another fills | 0.6.0 excused each ledger's own gaps, so a ledger that was merely behind would refuse the day, and could never mend |
| Report the jump as starting at the first hole | It needs no new field, but the rows behind the hole could then not be copied or backed up (soffit-1) |

**What cannot be told apart.** Take two ledgers that 0.6.0 restored. In one history both had the hole. In the other, the second had the rows, gave the day with them, and was lost before the first copied them.
The first ledger's database is the same in both, byte for byte, and so are the opening and the plan, which names only where the record ended. No reader of what is left can give each history its own day.
Refusing both would take every such day from the venues of the first kind, with no way out. So the second is outside the fault model. A ledger that still runs 0.6.0 also names no holes, and fills them as it always did.

**Test.** `OldRestoresHoleTest`, on real databases. Three of its four tests failed without the fix. The fourth is soffit-2's case, which must stay as it was.
