# crate-5: a restore revived a revocation that the standby's ledger had

Found by a model that tested the operator's tools. Order management and the serving ledger lost their disks. After the restore a revoked key traded, and the list of losses left out a confirmed withdrawal. With the bus lost too, both were right.

**Cause.** The standby's ledger was read only beyond the bus's tail, and never for what the bus had trimmed.

**Fix.** `Remains` reads the standby wherever the ledgers lack a row that the bus has trimmed. The list of losses, `--save-missing` and `force-admission` share that.
The standby does not come before the bus, since after a forced admission it may have other messages than were published.

**Cost.** One call to the bus for each block that is read so.

**Test.** `UnpublishedChangesTest.aRestoreReadsAtTheStandby*`. It does not cover `--save-missing` or `force-admission`.
