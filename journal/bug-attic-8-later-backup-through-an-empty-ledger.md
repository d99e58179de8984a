# attic-8: a later backup changes a finished day through an emptied ledger

Found by a model that tested the recovery fixes. A venue with two ledgers lost every disk, and an older backup was restored. After the restore's day had ended, ledger-1 lost its database, and was given a later backup with `restore --record-only`.
That day's statement gained a trade, a withdrawal and two `restore` lines. It exited with 0 both times, and `verify` passed. This breaks LED-11, and is a remainder of cellar-2.

**Cause.** `Backfill.post` looks only at that ledger's own gaps, and the `unproved` one was lost with its database. `Copies.read` then prefers its rows to ledger-2's `unproved` gap.

**Fix.** Before a backup of an earlier generation fills any ledger, `GivenUpRows` asks all the ledgers for its last row. If that is in an `unproved` gap, the backup is cut there, and the ledger gets the gap.
A restore of the whole venue had the same hole, and does the same. If no ledger knows, `--record-only` goes by the plans in `generations/`, which now say where the record ended. Without the latest plan it refuses.

| Other option | Why not |
| --- | --- |
| Let the gap win in `Copies.read` | It would also hide the rows of a ledger that outlived the restore |
| Only ask the ledgers, and refuse while one is silent | It does nothing if all were emptied, or there is only one |
| Compare the backup's time with the plan's | A promotion's plan is dated after a backup that may be ahead of its cut |

**Cost.** Plans have one more field. A host that has neither a ledger to ask nor the plan needs a copy of the plan for a backup from before the last restore.

**Left.** A restore of the whole venue goes only by the ledgers that it can read, and those on other hosts are stopped then. It does not go by plans, so that emptied ledgers can still be given any backup whole.
So restoring the later backup onto a host whose ledgers were all emptied can still change that day.

**Tests.** `RestoredOntoEmptyLedgersTest.aLaterBackupChangesNoDayThroughAnEmptiedLedger` and `norWhen*`.
No test shows what is left. In one try with both ledgers emptied, the day's statement failed with `nothing proves otherwise`, which LED-11 allows. A ledger that outlives the restore on another host was not tried.
