# attic-4: after a restore, a finished switchover counted as unfinished

Found by a model that tested the fix of [vault-4](bug-vault-4-up-skips-the-wait-for-the-record.md). A backup from before a switchover was restored on new hosts, and the ledger refused to start.

**Cause.** The new bus took the backup's consumers: the old ledger's cursor without the new one's, which is just what marks a handover as pending.

**Fix.** A restore gives the site its record, so it notes the handover as done. `setup` then registers the new cursors and retires the old.

**Cost.** One more query in `setup` after a switchover.

**Test.** `RestoreAfterASwitchoverTest`.
It was seen to fail if a restore does not note the handover.
