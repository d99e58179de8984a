# attic-2: a forced admission forgot a claim that another group showed

Found by a model that tested the fixes to recovery. A broker of two groups' accounts first logged on while the bus was down. After one group's forced admission, a trade key of its accounts could trade.

**Cause.** The command asked the other groups for their revocations, but not their claims.

**Fix.** It asks for both, at the cost of one more query for each group.

**Test.** `RecoveredClaimsTest.aForcedAdmissionKeepsOneThatOnlyAnother*`.
It was seen to fail if no other group is asked for its claims.
