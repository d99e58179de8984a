# M20: `members` failed if a leaving member was elected meanwhile

Found by a model that read `members` while it fixed [M18](bug-m18-old-roll-elects.md).

**How it showed.** A member that the file no longer listed became the leader while its successor caught up. The command failed with "no leader answered".

**Cause.** It sees only the file's nodes, and looked for a leader outside them only at its start and after a refusal.

**Fix.** Each of its waits has such a leader hand over, to a follower that is a member and not only invited.

**Test.** `MaintenanceTest.aDeadMemberMovesBeforeALiveOneAndALeaverThatIsElectedMeanwhileGivesWay`.
