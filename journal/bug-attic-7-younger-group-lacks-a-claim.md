# attic-7: a group that is younger than the backup does not get a broker's claim

**Fixed.**

Found by a model that tested the recovery fixes. After a backup, a second order-management group and its accounts were added, and their broker logged on. The backup was restored, and the accounts were added again, as the manual says.
The restore named the claim and `history` showed it. Yet a trade key of those accounts logged on, and its order was accepted. This breaks BRK-2.

**Cause.** Such a group is only formatted, so it gets none of `Plan.claims`. Neither `setup` nor `add-accounts` copies claims from oms-1. The fix of backup-7 wrongly took this for harmless, since the group starts without accounts.

**Fix.** `add-accounts` first copies, from every group, the claims that cover the new accounts (`GroupClaims`, and the call `CopyClaim` of rules 6).
Copying only oms-1's claims in `setup` would have missed an old group that gets such accounts.

**Under rules 5** the first fix asked no group, so the bug still showed in a restored venue whose gateways held the new rules back. But this release answers `GetClaims` under any rules, and the younger group starts with rules 6.
So every group is asked now. One that is under rules 5 and lacks the claim cannot take it, and `add-accounts` refuses.

| Other option | Why not |
| --- | --- |
| Ask a leader of 0.5.0 too, and take its refusal as "none" | Tried. It closes the link, so `add-accounts` failed after 30 s. A group with such a member is not asked |
| Refuse all new accounts until the upgrade has finished | An upgrade alone cannot cause the bug: a broker logs on only once all its key's accounts exist, even for a part of them |

**Cost.** Three more queries to each group when accounts are added to a venue with several. Under rules 5 each member is also asked for its release, and a frozen one costs 2 s.

**Last, a forced admission under rules 5** forgot a claim that its survivor lacked, even if another group had it. Those rules are frozen and have no entry that could carry one, and the new rules could not start without a leader.
Now no group serves under rules 5: nodes of 0.5.0 are refused, and a new leader starts rules 6 before its era. So the command collects claims whatever rules a group's log has, and the era's entry keeps them.
The plan had been for such a leader to take no traders' input until rules 6 began. Dropping those nodes made that needless, and also the refusal and the extra queries above.

**Tests.** In `RecoveredClaimsTest`:

| Test | Shows |
| --- | --- |
| `aRestoreKeepsOneInAGroupThatIsYoungerThanTheBackup` | The first fix |
| `alsoWhenTheBackupHasTheFifthRules` | The second. Without it the trade key logged on |
| `aSurvivorUnderTheFifthRulesLearnsOfOne` | The forced admission. It was an expected failure |
| `anUpgradeAlone*` | That an upgrade alone does not lead here, and that accounts can be added during one |
