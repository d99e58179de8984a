# attic-7 (open): a group that is younger than the backup does not get a broker's claim

Found by a model that tested the recovery fixes. After a backup, a second order-management group and its accounts were added, and their broker logged on. The backup was restored, and the accounts were added again, as the manual says.
The restore named the claim and `history` showed it. Yet a trade key of those accounts logged on, and its order was accepted. This breaks BRK-2.

**Cause** (read, not traced). Such a group is only formatted, so it gets none of `Plan.claims`. Neither `setup` nor `add-accounts` copies claims from oms-1. The fix of backup-7 wrongly took this for harmless, since the group starts without accounts.

**What to try.** Give a group oms-1's claims before it gets accounts. No fix was tried, for lack of time.

**Test.** `RecoveredClaimsTest.aRestoreKeepsOneInAGroupThatIsYoungerThanTheBackup`, expected to fail.
