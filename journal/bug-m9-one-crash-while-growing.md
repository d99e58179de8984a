# M9: one crash stopped a group that was growing

Found by a model that tested members and storage.

**How it showed.** `members` had just logged a fourth member, and one of the old three was killed. The group had no leader until that very node returned.

**Cause.** The empty newcomer raised the majority to three at once, but counts only once admitted, and admission needs a commit without it. The window was its whole catch-up.

**Fix.** `members` first invites the node. The leader sends it the log and admits it in the usual way, but it is in no majority. It enters the roll once it keeps up and has
applied what was committed. An invitation is not logged: it lapses after 10 s or with the lead, and `members` repeats it.

A model that tested this fix found two faults in it. `members` repeated a refused invitation for 30 minutes, in silence, if its key was not an admin's. A refusal by a
node that still leads is now final. And the leader left the invited node out when it counted who would be live, so with one of three dead it refused "only 2 of the 4".

**Options.** A logged class of members without a vote would survive an election, but older releases would count them, and a command that is interrupted would leave one behind.

**Tests.** `MembersTest.aGroupOutlivesOneLossJustAfterAnInvitedNodeHasJoined`, `anInvitedNodeCountsForNothingAndIsLetGo` and
`anInvitedNodeJoinsBesideADeadMember`; `MaintenanceTest.aDeadMemberIsReplacedUnderANewNameAndAnotherAfterAPowerCut`.

**Cost.** One new request. With a leader or a `members` of an older release, a node joins as before.
