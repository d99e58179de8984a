# vault-3: after a bus outage, a restore called the lost entries `empty`

Found by a model that tested the operator's tools. A trade and a payout were confirmed while the bus was down, and order management's disk was then lost. Their day printed without them, and exited with 0.

**Cause.** `RestoreCutoff` took the bus's tail for a stream's end if the sender was not heard. So knowing less gave the stronger claim.

**Fix.** Only a group's own logs prove where it ended ([`Verdict`](restore-inventory.md)). Otherwise the range is `unknown`, and the day fails unless the ledgers can prove it.

**Tests.** `RestoreInventoryTest.withoutOrderManagementMatchingNamesTheFillsAndTheBusProvesNoEnd`, and `VerdictTest`.
