# M1: a replaced host was readmitted beside its replacement

Found by a model that tested the operator's tools, following "Replace a host" in the manual.

**How it showed.** The old host booted and started its node. The leader readmitted it, and the replacement stayed admitted too.
Orders that the leader and the old host had committed were lost when the replacement and the third member elected a leader.

**Cause.** Any greeting moved a member's address, above the log's roll. `members` saw the moved address and logged nothing.

**Fix.** Votes and acknowledgements count only on links that a node dials, so the dialled address is a member's identity. It now
comes from the log. A process that is elsewhere is told so in the answer to its pre-vote, and shows it in `status`. Also:

- A move is two changes: a removal and an addition. The first fix made it in one, on the guess that the new process is never admitted yet.
  A move back to a host that still runs breaks that, and then the old and the new majority need have no member in common.
  `members` adds before it moves, so that a second run after an interruption does not take the group down to one.
- A vote is for one campaign. It was for a name, which two processes could each have collected in one term.
- A follower takes entries from any elected leader, and fetches output from where that leader called. So one that missed a move still follows.
- `ChangeMembers` names the index at which its sender read the roll, so a late copy undoes nothing.

**Options.** "The log's address, always" was the first plan. It would have broken three things that worked:

| Case | Now |
| --- | --- |
| Clusters of 0.3.0 or older, whose moves were usually never logged | Their rolls are not `binding`. Where such a roll and the file differ, greetings decide, until the first new leader logs the addresses |
| A majority replaced by empty hosts, with a forced survivor | A forced node searches by its file and by greetings |
| A whole group that moves with its disks | So does a node whose own log has it elsewhere |

What a search finds counts only in an election by all members. The winner logs the addresses, and vouches for a moved member only
once all hold that entry. Logging each admission's incarnation would not need addresses at all, but it changes the ballot and
would let the old host displace the new one, safely, at every boot.

**After an upgrade.** A model that tested the fix brought the old host back. A member that still ran 0.3.0 had taken a snapshot after the new leader's
roll, and so dropped `binding`. Once upgraded it believed the old host's greeting, and when it was elected it logged that address. Now a follower says when its roll is
not binding, and the leader logs the roll again. In case it is elected first, no greeting outweighs a roll that the file agrees with. Logging the roll at every
follower's restart would need no field, but would make `members` fail with "the members have changed".

**Tests.** `MembersTest` in the simulator. For the upgrade, `aMemberWhoseSnapshotAnOlderReleaseWroteRefusesAReplacedHostDespiteAnOldFile` and the next.

**Cost.** A replacement counts only after `members`. A voter that restarts during an election does not repeat its vote in that term. Rolls and
snapshots have one more field, which older releases ignore. An old host is refused only once a leader of this release has been elected.
A host that was replaced under 0.3.0 must be in the others' files before they are upgraded, as the manual always said; if not, run `members`.
