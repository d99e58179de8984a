# soffit-1: a backup no longer mended the rows behind a gap

Found by a model that tested the fix of [truss-4](bug-truss-4-a-gap-in-the-middle-of-a-backup.md), which had caused it. A row behind an `unproved` gap was deleted, and `restore --record-only` left it out as given up. This breaks BAK-18.

**Cause.** The backup was cut at the first such gap.

**Fix.** Once the ledger has that gap, it is given the rest. If the backup's generation has several such gaps, the backup is still cut at the first.

**Test.** `RestoredOntoEmptyLedgersTest.aLaterBackupFillsNoGapThatEndsBeforeItDoes` checks that a stopped ledger has got those rows. That check was not run without the fix.
