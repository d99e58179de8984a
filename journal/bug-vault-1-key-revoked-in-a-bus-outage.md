# vault-1: a restore on separate hosts revived a key that was revoked in a bus outage

Found by a model that tested the operator's tools. All three folders of `oms-1` showed the revocation, the restore printed "revoked keys stay revoked", and the key then traded.

**Cause.** `LastWord` learnt revocations only from a leader, and started a group only if a majority of it was on the planning machine.

**Fix.** [Every folder is read](restore-inventory.md), on its own host, and the plan has the union of their bans. A plan without a host's evidence is refused unless its nodes are named lost, and that host then refuses a plan that lacks one of its bans.

**Tests.** `ContainersTest.aRestoreKeepsARevocationThatOnlyOtherHostsFoldersShow`, and on one machine `RestoreInventoryTest.oneFolderKeepsARevocation...`.
