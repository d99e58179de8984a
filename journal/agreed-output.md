# Output waits for a majority's digest

**Problem.** A replica published what it had computed before anybody had checked it ([S15](bug-s15-diverged-leader-beside-a-replay.md)). A published trade cannot be recalled.

**Decision.** `Agreement` knows the last entry after which a majority had this node's digest. `Applier` releases a stretch only then. Until then its messages are in the buffers but beyond their readable end,
its replies and tails wait in `MachineAdapter`, a query's answer waits in `Proposer`, and a snapshot does not become valid.

- Followers hear of each commit at once, and acknowledge each new digest. In a group of three, a follower and its leader are a majority. In a larger one, and for an invited node, the leader vouches for a digest. A replay is released by the checks in the log.
- A vote says whether its voter is replaying, and nobody is elected until a majority is not. Refusing the vote, as first proposed, would make an election by all wait for the slowest member.
- A leader that has had nothing agreed for 2 s stops serving. It does not step down, since the follower that it waits for needs its log.
- 0.5.0 already sends its digests in appends and acknowledgements, so it confirms others by its next heartbeat. No rules change.

This deleted the leader's endorsement beside a replay, and followers' lazy applying. `Candidacy`'s stand-in stays: after a power cut, the member with the best log may be the only one that replays.

| Not built | Why not |
| --- | --- |
| Holding messages on the heap until they are agreed | One sweep's output has no bound, and the disk would no longer pace it |
| Applying nothing more until a stretch is agreed | Replicas end stretches at different entries, and the machine would idle for each round trip |

**Cost.** `./kestrel bench --warm-up 3 --seconds 16` on 32 cores, which kills each leader in turn. The builds alternated, and every answer was right. The host was busy in the first two pairs, so only the third compares well.

| | Before | After |
| --- | --- | --- |
| Trade, p50, ms | 21.4, 18.2, 7.0 | 34.5, 12.8, 10.7 |
| Trade, p99, ms | 114, 78, 35 | 129, 48, 34 |
| Answer, p50, ms | 25.3, 22.1, 8.9 | 37.7, 15.1, 12.7 |
| Longest bus silence, ms | 64, 49, 41 | 58, 27, 32 |
| Core-seconds that the host withheld | 47, 45, 1 | 88, 13, 2 |

So a trade takes about 3.7 ms more, against an estimate of 1 to 1.5. Each commit gains a round trip within its group, which costs more between zones. Peak throughput was not measured.

- With one member of three down, a group is silent while another replays or cannot apply. Earlier simulations put such a replay at 3.8 and 25.7 s.
- A voter that lacks much of the log applies it only after the election, which can take more than 5 s. It now [does so before](bug-lagging-voter-delays-output.md).
- A sweep's output leaves when the whole command is done, and no longer slice by slice.
- A node that restarts alone serves its streams only through the last check that its log confirms.

**What is left.** Digests cover writes, so queries and snapshots needed [checks of their own](bug-s15-query-copies-a-flipped-bit.md). The quick digest must equal 0.5.0's, and so leaves out consumers' positions, fences and revoked keys.

**What failed.**

- The first build bounded a buffer's end but not a cursor's page, so a publisher that was behind sent unreleased messages. 400 seeds and every scenario missed it. `PreviousReleaseTest` showed it, as a receiver that was ahead of its sender.
- An invited node released nothing until the next check, since it and its leader are no majority.
- Copying all inlets whenever one was added took quadratic time, and `BusSharesTest` never ended.
- Four planted bugs went unnoticed at first, because another part of the fix also stopped their scenarios.
