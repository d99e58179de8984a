# backup-2: a backup that met a seal lacked that part

Found by a model that tested the operator's tools of 0.5.0.

**How it showed.** `backup` and `check-backup` exited with 0. After a restore, `requests` lacked the part that had been sealed during the copy.

**Cause.** The spool's file was gone when its turn came. The failure dropped the ledger, the recorder jumped to the trim point, and the last check looked only between parts.

**Fix.** A spool that has gone is taken sealed. The [chain](record-as-one-chain.md) must reach the snapshot's ID. If it has a hole, every ledger is asked again, and the command fails unless all could be read or an operator has accepted the gap.

**Cost.** With a gap in the record and a ledger away, `backup` now exits with 1. Its folder can still be restored.

**Test.** `RecordGapsTest.aBackupGetsAPartThatIsSealedWhileItCopies` and `aBackupSaysThatItStopsShortIfItsLedgerGoesAway`.
