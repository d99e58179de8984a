# M10: after a power cut, a replacement could not complete an election

Found by a model that tested the fix of [M1](bug-m1-replaced-host-votes.md). 0.3.0 did not have it.

**How it showed.** A group's three hosts lost power, and one was replaced at a new address. Nobody was elected, and `members` failed for want of a leader.

**Cause.** After reboots an election needs all members. The survivors dialled only the logged address, and only a leader could log another.

**Fix.** A node with no leader, which is asked for a pre-vote by an empty process under the name of a member that it cannot reach, dials that process instead for 4 s.
Its vote counts only among all, as one that has lost data, and the winner logs the address. Between such turns the logged address is dialled again.

**Options.** Following the node's own file, or any greeting, would let a replaced host with an old disk stand in for its replacement and pass for having lost nothing.

**Tests.** `MembersTest.afterAPowerCutAnEmptyReplacementCompletesTheElectionByAll` and `butAReplacedHostThatHasItsDiskDoesNot`.
