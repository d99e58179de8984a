# attic-8 (open): a later backup changes a finished day through an emptied ledger

Found by a model that tested the recovery fixes. A venue with two ledgers lost every disk, and an older backup was restored. After the restore's day had ended, ledger-1 lost its database, and was given a later backup with `restore --record-only`.
That day's statement gained a trade, a withdrawal and two `restore` lines. It exited with 0 both times, and `verify` passed. This breaks LED-11, and is a remainder of cellar-2.

**Cause** (read, not traced). `Backfill.post` looks only at that ledger's own gaps, and the `unproved` one was lost with its database. `Copies.read` then prefers its rows to ledger-2's `unproved` gap.

**What to try.** Have `--record-only` ask every ledger for its `unproved` gaps, and refuse while one does not answer. Letting the gap win in `Copies.read` would also hide the rows of a ledger that outlived the restore. No fix was tried, for lack of time.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupChangesNoDayThroughAnEmptiedLedger`, expected to fail.
