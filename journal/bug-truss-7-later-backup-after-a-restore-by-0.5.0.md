# truss-7: a later backup changes the day of a restore by 0.5.0

Found by a model that tested the operator's tools. 0.5.0 restored an older backup onto lost disks. After the upgrade, `restore --record-only` with a later backup added a withdrawal and a `restore` line to that finished day. This breaks LED-11.

**Cause.** 0.5.0 filed every jump as `restore`, which a backup may fill, and its plans do not say where the record ended.

**What to try.** No fix was built. Nothing stored shows whether the rows were given up, or were held by ledgers that have been emptied since. In the second case the backup must fill the gap, and refusing would change the day the other way.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupChangesNoDayOfARestoreByThePreviousRelease`, an expected failure.

## How it ended

Fixed with [the cutoff](restore-cutoff.md). The stored gap of an earlier release stands in for one, so no backup fills it, whether its cause is `restore` or `unproved`. If rows get into it through an emptied ledger, the day is refused. The test is no longer marked.
