# What was left of S15: a query or a snapshot copied a flipped bit

**Fixed, as far as it can be: see the last section.** Listed by the model that made [output wait for a majority](agreed-output.md).

**How it showed.** In the simulator, one bit of a balance flips in the leader's memory, and the next query gives the wrong balance. A snapshot kept such a bit under a good checksum, so a peer that fetched it made a wrong majority.

**Cause.** The digest is of writes, and neither writes anything.

## Queries

A majority computes each answer (`SecondOpinions`), once rules 6 have started. The leader answers as before, in the key's own time, and sends the query to its followers, which return a checksum. An equal one counts whichever entry it follows.
If one differs and follows another entry, all answer again at the commit index, which none has passed. A leader that a majority contradicts at one entry stops as diverged. Two that differ wait for the third.

Our wrong guess was that every query is a function of the state. A page of a book ends where its effort runs out, which depends on the sums that the replica has cached, so plain comparison would have stopped sound leaders.
A follower is therefore told how many levels to read.

| Not built | Why not |
| --- | --- |
| Queries in the log | A sync for each, a `read` key could fill the disk, and a full disk would stop queries |
| A checksum for each record, checked at each read | Orders share those reads, and it would miss state on the heap |
| Always answering at the commit index | The leader's work would leave its key's share, and bunch up |

A later model went through all the queries of the three machines for another such case, and found none. What they read outside the state (`UsedIds`, the bus's index of names, the rules' version) is rebuilt at a restore.
The tests of order management now put every kind of query to both the running and the restored machine, at each snapshot. The risk that remains is a later release that rewords a reply without new rules, so the page on extending forbids that.

## Repeated commands

With one bit flipped in the leader's table of IDs, a paid transfer that was sent again got its neighbour's answer, `insufficient funds`. The model that made this fix staged that in the simulator.

Under rules 6, a running checksum of all replies to commands is part of both digests, and of a snapshot's head. Replies already wait for the digests, so it costs a CRC of each reply and no round trip. Orders are not commands.
Asking followers for each reply, as with queries, would have cost a round trip, and they would have had to keep old replies.
We first overlooked one reply that rightly differed: matching answered a start of rules with the newest that its release knows. That could have stopped sound replicas at the next upgrade.

## Snapshots

Each array keeps the XOR of its words up to date at every write. An image XORs what it copies, and stops the node if the two differ, before the file is valid. A restart replays from the last snapshot.
It is local, so no format or rule changes. A weighted sum would also catch two flips in one column of bits, but it depends on alignment, and a false alarm would stop every replica.

## Cost

A query takes one more round trip within its group, or two if its answer is changing. Followers spend as much on queries as the leader, and a query is at most 4 KiB. Each write of state also reads the old value.

Three alternating pairs on a busy host with 32 cores showed no cost to orders above the noise, which was large. Every answer was right.

| | Before | After |
| --- | --- | --- |
| `bench-book --resting 1000000 --requests 3000000`, million/s | 2.9, 3.8, 4.3 | 4.6, 4.5, 4.2 |
| `bench --warm-up 3 --seconds 16`: a trade's p50, ms | 27, 30, 19 | 17, 11, 93 |
| Its longest bus silence, ms | 61, 72, 55 | 56, 28, 87 |
| Core-seconds that the host withheld | 36, 86, 17 | 77, 11, 154 |

**Tests.** `FlippedBitTest`; `MemoryTest.noImageIsFinishedOfAStateInWhichABitHasFlipped`; `TickerTest.aFollowerWithOtherSumsCachedGivesTheLeadersVeryPages`; and three planted bugs.

## Status, metrics and refusals

`status` and metrics are one node's own view, and must be given when no majority runs. Sending a refusal through the log would let a revoked key fill the disk.
We had concluded that a node could check these only by reading its whole state against the XOR for each answer. That was wrong: they read only counts and settings, and each array has an XOR of its own.

**Fix.** Before such an answer, order management checks every array of up to 2,048 plain words, two marked tables, and each array's count of records, which now has a copy that is kept by its changes (`Memory.areCountsIntact`).
On a difference `status` shows that as its only alarm, the state's metrics and the refusal are left out, and the node stops in its next turn. Matching and the bus report nothing from such arrays. Allocating or freeing a record costs one more store, which was not measured.

We first meant to list the arrays that are read. The next metric would have outdated the list, so the rule goes by size, and a test inverts every word that is not checked and demands the same status and metrics.
It found that the size of FIX's notes is a row of a table. Checking every small array of any kind would have been simpler, but the simulator asks for the status all the time, and that would have stopped each faulty node before the checks of queries and snapshots were tested.

**Proof that some flips stay.** A node that answers alone reads a value, checks it, and then copies it through registers and buffers to a socket. Whatever checks are added, one is the last, and a bit that flips after it leaves with a good checksum.
The checks' own code and flags lie in the same memory. What a node says only of itself, such as its term or the length of a queue, has no peer that could compute it, so a second copy would only narrow that window.
The fault model therefore leaves such flips to ECC memory.

**Tests.** `norDoesStatus` was expected to fail, and passes. `norDoMetrics` and `theyReadNoWordThatIsNotChecked` are new. No test stages a refusal.
