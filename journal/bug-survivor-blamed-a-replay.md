# A survivor said that it awaited a replay, when it needed the operator

Found by `RepairTest` in a whole run. It came with [the lessons for lagging voters](bug-lagging-voter-delays-output.md), and was in no release.

**How it showed.** Two of three disks were lost, and `status` never said so.

**Cause.** Empty voters lag, and a candidate named that before any other cause. But it teaches them only if their votes could elect it, so the replay that it named never came.

**Fix.** A replay is named only if nothing else stands in the way. There is no cost.

**Test.** `RecoveryTest.aSurvivorWithALongLogAsksForTheOperatorToo`. The older case's log was too short to count as a lag.
