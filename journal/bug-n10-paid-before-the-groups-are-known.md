# Just after an upgrade, a transfer that another group had paid could be paid again

Found by a model that read the manual, which admitted it. Before rules 3 a group paid a key without reserving it in the lower ones. From rules 3 on a group
demands that the higher ones have cleared a key, but it learnt of them from a survey up to 2 s later.

**Fix.** A group with accounts that goes from rules 1 or 2 to rules 5 refuses to pay until its leader has logged the number of groups. The key stays free.
The leader now logs the number within 100 ms, without waiting for its survey's next round.

Refusing in every group that lacks the number would be simpler, but a new cluster's first deposit could then fail, and a new group has nothing to fear.

**Test.** `KeysAcrossGroupsTest.anUpgradedGroupPaysNothingUntilItKnowsOfTheHigherOnes`, which failed before the change.
