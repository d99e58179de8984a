# desk-14: a restore revived a key that the standby's ledger showed to be revoked

Found by a model that tested the operator's tools. The serving site's disks were lost after a revocation, and the operator restored instead of promoting. The key's order was accepted.

**Cause.** A restore read only the serving site's ledgers.

**Fix.** It also reads that ledger, names its changes and trades, saves them for `--save-missing`, and keeps its revocations and claims. The first fix worked only on the keeper's host.
[desk-3](bug-desk-3-day-changed-at-a-switchover.md) says how other hosts read it, and at what cost.

**Tests.** `UnpostedEntriesTest.aRestoreKeepsARevocation*`, `ContainersTest.aRestoreOnAnotherHost*`.
