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

**A ledger on another host** is stopped during a restore of the whole venue, so the bug still showed there: the emptied ledger got the later backup whole, and the day gained the withdrawal.
Such a restore now refuses if this host's plans show that rows of the backup were given up, no ledger says which, and one on another host is silent. If all ledgers are here and empty, they get the backup whole, and the day fails, which LED-11 allows.

| Other option | Why not |
| --- | --- |
| Cut the backup by the plans, and go on | An operator who has restored the wrong backup and wiped every ledger would lose its rows, as in crate-2 |
| Refuse whenever the new generation is not the backup's next | `--generation` may skip numbers, so an ordinary restore onto new hosts would wait for ledgers that have nothing |

**Left.** A host that has lost `generations/` as well as its ledger's database knows of no earlier restore, and the day can still change. The cluster's file cannot tell it, since writing the plan raises its generation.

**Tests.** `RestoredOntoEmptyLedgersTest.aLaterBackupChangesNoDayThroughAnEmptiedLedger`, `norWhen*` and `ledgersThatAreAllEmpty*`.
`ContainersTest.aLaterBackupChangesNoDay*` failed without the refusal. `ContainersTest.norOnAHostThatHasLostTheEarlierPlan` shows what is left, as an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md), which replaced `GivenUpRows` and its refusals. A restore that can read no ledger hides the generation in between, with its cutoff. The old day cannot be proved in that view, and is printed as the record stood before that restore. No plan file is read. Both `ContainersTest` cases now get the same day with no refusal.
