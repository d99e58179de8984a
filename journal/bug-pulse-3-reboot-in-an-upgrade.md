# pulse-3: a group that was upgraded first elected nobody after a reboot

**Fixed.** Found on real processes by a model that tested the fix of [M18](bug-m18-old-roll-elects.md). It is in no release.

**How it showed.** Matching had started rules 6, and the other groups ran 0.5.0. After a reboot it waited for good for them to confirm its members.

**Cause.** It took its own rules to mean that the others could answer, but each group starts them by itself.

**Fix.** It first asks each node which rules it knows. One of an earlier release counts as remembering no roll, so until that group is upgraded it protects no better than in 0.5.0.

**Test.** `MembersTest.aRebootedGroupDoesNotWaitForOneThatHasYetToBeUpgraded`, and a planted bug that takes the fix out.
