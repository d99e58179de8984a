# M15: a node that was only invited could outvote a member's state

Suspected by a model that read the fix of [M9](bug-m9-one-crash-while-growing.md), and confirmed in the simulator. No release had it.

**How it showed.** A leader and the node that it had invited shared a wrong state, as they would if one had copied the other's snapshot. The leader went on serving, and the
honest follower stopped as diverged.

**Cause.** Digests were counted under any name, against a majority of the members only.

**Fix.** Only the digests of current members count, a node's own included. That also leaves out a member that has been removed.

**Test.** `MembersTest.anInvitedCopyOfADivergedLeaderOutvotesNobody`.
