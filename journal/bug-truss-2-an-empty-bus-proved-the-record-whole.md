# truss-2: an empty bus proved the record whole

Found by a model that tested the operator's tools. Every disk was lost, and the bus was formatted before the restore, which therefore did not ask for `--bus-lost`.
A day that had been printed with a withdrawal was printed without it, and exited with 0. This breaks LED-11, and is a hole in the fix of [cellar-1](bug-cellar-1-2-restore-onto-empty-ledgers.md).

**Cause.** `RecordProof` took the bus's tail, 0, for the end of each stream. The empty ledgers reached that.

**Fix.** A witness that is behind the backup proves nothing, whether it is the bus or order management. The jump is then `unproved`, and the day fails.
Old copies of both the bus and the ledgers that are no older than the backup still pass for whole.

**Cost.** After such a restore the days since the last kept entry have no statement, even if the ledgers were intact.

**Test.** `RestoredOntoEmptyLedgersTest.aNewBusDoesNotProveThatTheRecordIsWhole`, which failed without the fix.

## Old copies of the bus and the ledgers

A model that tested the operator's tools staged what was left: the printed day lost its withdrawal. Now [only a group's own logs prove its end](restore-inventory.md), and not even those if matching, the bus or a ledger has more.
That day fails instead. `VerdictTest` shows both rules. Old copies of every one of them, after a reboot, cannot be told from a venue that stopped then.
