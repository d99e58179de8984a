# desk-14: a restore revived a key that the standby's ledger showed to be revoked

Found by a model that tested the operator's tools. The serving site's disks were lost after a revocation, and the operator restored instead of promoting. The key's order was accepted.

**Cause.** A restore read only the serving site's ledgers.

**Fix.** On the keeper's host it also reads that ledger, and takes its changes, revocations and claims.

**What is left.** A restore that is planned on another host cannot read it, as with any stopped ledger there. It then says that revocations may be unnamed. The keeper would have to serve its rows.

**Test.** `UnpostedEntriesTest.aRestoreKeepsARevocation*`.
