# Rolls with an identity

**Problem.** Hosts with old disks and old files can elect a leader, and [nothing can stop that](bug-m18-old-roll-elects.md). Its term can be any, so Raft's rules do not protect the current members.
`recovery.pml` with `ROLLS ANY_ROLL` shows one giving up committed entries.

**Decision.** Every roll in the log carries a `Lineage`: a count of the changes of members, marks of the last 32, and marks of the last 32 leaderships. A leader must hold every committed
entry, so a committed lineage is a proof against any leader of its era that lacks its last change.

- A greeting carries the sender's lineage and proofs, and is sent again when they change. Links keep order, so it speaks for every vote and append after it, and those carry nothing more.
- A fence carries the sender's committed lineage, and is made again after a change. Under rules 5 the receiver keeps the latest of each sending group, and answers a refusal with it.
- A node that a proof rules out stops leading and wins no election. It still votes and follows, if it merely lags.
- After a fork every log lacks one of two proofs, so both sides stop with no rule of their own. A forced admission starts an era in which neither proof holds.

| First plan | What was built, and why |
| --- | --- |
| Refuse a roll that is two changes back | Refuse one that lacks any committed change. That is as safe and stronger; two in a log prove the first |
| A hash chain | A mark made of the leader's incarnation and the entry's index. One unique mark names all before it |
| Identity by generation and era | Also by the founding leader. Otherwise a forgotten host would stop a bus that was formatted anew. Greetings and fences already name the generation |
| A member that lacks changes keeps its vote | Only if its last leader is in the proof: see below |

**What the model showed.** Refusing the old leader is not enough. Its election *admits* the member whose disk went back, which has forgotten what it acknowledged. That member then counts in a majority with a current one
that lags, and a committed entry is lost (`KEEPS_ADMISSION`, 347,575 states). Taking the vote from every member that lacks a change would stop a group that Raft keeps going. So a lineage also names
its leaders. A node whose last leader the proof does not know loses its admission. If it has committed entries of a leader that surely was none, it also follows nobody, since that would discard them,
and since equal terms and indexes no longer mean equal entries. With both rules the model holds, in 522,678 states.

| Not built | Why not |
| --- | --- |
| Storing a proof that was only heard | The disk that would hold it is the one that goes back. A restarted node is told again at its first greeting or fence |
| Letting a later roll lower a receiver's fence | A fence from before rules 5 has no lineage, so a deposed leader could then pass its successor |
| Counting changes under rules 4 | A node of 0.4.0 drops the lineage from its snapshots and rolls, which would look like a fork |

**Tests.** `OldRollTest`, with `LineageTest` and `SendersTest` for the edges. Nine planted bugs each take out a check, and a case fails for each. One did not at first: with the member's refusal gone, its greeting still stopped the old leader before
any append. That case now removes the founder from the group, so that nobody dials it.
