# attic-7: a group that is younger than the backup does not get a broker's claim

Found by a model that tested the recovery fixes. After a backup, a second order-management group and its accounts were added, and their broker logged on. The backup was restored, and the accounts were added again, as the manual says.
The restore named the claim and `history` showed it. Yet a trade key of those accounts logged on, and its order was accepted. This breaks BRK-2.

**Cause.** Such a group is only formatted, so it gets none of `Plan.claims`. Neither `setup` nor `add-accounts` copies claims from oms-1. The fix of backup-7 wrongly took this for harmless, since the group starts without accounts.

**Fix.** `add-accounts` first copies, from every group, the claims that cover the new accounts (`GroupClaims`, and the call `CopyClaim` of rules 6).
Copying only oms-1's claims in `setup` would have missed an old group that gets such accounts.

**Cost.** Two more queries to each group when accounts are added to a venue with several. Under rules 5, which are frozen, nothing is copied, and the group gets the claim at the key's next logon.

**Test.** `RecoveredClaimsTest.aRestoreKeepsOneInAGroupThatIsYoungerThanTheBackup`.
No test shows what is left under rules 5. One without a restore failed in its setup, since a broker cannot log on before all its accounts exist.
