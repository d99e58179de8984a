# Digests in every exchange

**Problem.** Replicas compared digests only at check entries, at most ten times a second. A wrong state could publish for 100 ms, and a follower could take one into an
election beside a peer that replays ([S15](bug-s15-diverged-leader-beside-a-replay.md)).

**Decision.** Each replica notes a quick digest after every command (`Trail`). Appends, acknowledgements and commits carry the sender's latest, and the receiver compares
once it has applied as much (`Comparison`). A difference only starts a dispute. The leader then logs a check at once, and the old majority rule decides, so there is still one judge.
A node of 0.4.0 ignores the new fields and sends none, and is compared at checks alone.

| Option | Outcome |
| --- | --- |
| The whole digest after every command | Not built. It encodes every stream's position, up to 8,192 revoked keys and the bus's consumers each time |
| A digest after each stretch | Not built. Replicas end stretches at different entries, so two need never have one index in common |
| Keeping only a peer's latest digest | Not built. A follower that lags by one append would never compare. The oldest that waits is kept too |
| A disputed replica does not stand | The first plan, dropped on reading. It may have the best log, and only a leader's check lets a third decide. It stands, and does not serve |
| Every difference is a dispute | A follower that cannot hear the third member then stops its leader at every acknowledgement. Only the first of a run counts |

**Cost.** One thread, three runs of 500,000, on a busy machine. A message is encoded and decoded once.

| | 0.4.0 | Now |
| --- | --- | --- |
| The machine's digest, once an entry: order management, matching | not taken | 390 ns, 60 ns; no allocation |
| `Append` | 2,152 bytes, 0.9 to 1.6 µs | 1,752 bytes, 0.9 to 1.9 µs |
| `Ack` | 1,632 bytes, 0.7 to 0.9 µs | 1,368 bytes, 0.6 to 0.7 µs |
| `Commit`, sent only when no append follows | 160 bytes, 0.1 µs | 496 bytes, 0.5 µs |

Under load an entry of orders comes every 1.2 ms. The codec read a message once for every version up to its family's newest, so two new fields would have added a fifth pass. It now skips
the versions in which a message has no fields, which is why an exchange allocates less than before. The streams' checksums were computed anyway, and are now only computed sooner.
The whole path was not timed.

**What the first version missed.** A disputed follower went on serving reports, since only leading was barred. Barring every reader would deadlock: a third member with an empty disk must fetch
its buffers from the two that differ before it can decide. So peers that repair are still served.

**Tests.** With the comparison switched off, 8 of the first 13 cases of `ExchangedDigestsTest` failed; in most of the others a check happened to come in time. Five planted bugs guard it.
One went unnoticed at first, a follower that ignores its leader's digests, because the leader saw the difference and logged a check. That test now cuts the follower's acknowledgements.
