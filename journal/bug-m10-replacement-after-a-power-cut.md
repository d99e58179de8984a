# M10: after a power cut, a replacement could not complete an election

Found by a model that tested the fix of [M1](bug-m1-replaced-host-votes.md). 0.3.0 did not have it.

**How it showed.** A group's three hosts lost power, and one was replaced at a new address. Nobody was elected, and `members` failed for want of a leader.

**Cause.** After reboots an election needs all members. The survivors dialled only the logged address, and only a leader could log another.

**Fix.** If the group has had no leader for 5 s, `members` names the replacement to each survivor that dials its name elsewhere and hears nothing there. The survivor
dials the replacement for 10 s. Its vote counts only among all, and the winner logs the address. `members` looks for such survivors for a minute: a model that tested
this ran it while they were still starting, and it gave up.

**Options.** The first fix let any empty process with a silent member's name stand in by itself. That lost orders: see [M14](bug-m14-wiped-old-host-stands-in.md).

**Tests.** `MembersTest.afterAPowerCutAnEmptyReplacementCompletesTheElectionByAll` and `butAReplacedHostThatHasItsDiskDoesNot`;
`MaintenanceTest.aDeadMemberIsReplacedUnderANewNameAndAnotherAfterAPowerCut`.
