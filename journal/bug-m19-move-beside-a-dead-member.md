# M19: moving a member beside a dead one stopped the group

Found by a model that followed the manual, which said that a member can be replaced beside a dead one.

**How it showed.** Of three, c was down and b had a new port in the file. `members` stopped b, and then failed for want of a leader.

**Cause.** A move is a removal and an addition, so a group of three needs both others. The leader would refuse the removal, but `members` had already stopped the old process on its own machine.
It also went in the file's order, so giving both a new address did not help.

**Fix.** `members` moves dead members first, and does not stop one that the majority needs. The manual says what each change does beside a dead member. It also says what it had
left out for a replacement: the new host needs the secrets, and after a power cut the name must stay and the command needs the cluster's secret.

The first guard went on as soon as the member did not look needed. A model that checked it paused b for 1.5 s, and one look with no leader let the command through. It now goes on
only when it sees that the others are a majority.

**Tests.** `ClusterStatusTest.aMemberIsSpareOnlyIfTheOthersAreSeenToBeAMajority`, and `MaintenanceTest.aDeadMemberMovesBeforeALiveOneAndALeaverThatIsElectedMeanwhileGivesWay`.
