# Four commits instead of five, and where the rest of the wait is

## The problem

A trade waited for five commits in a row. [Earlier work](commit-path.md) blamed the disk, but with free syncs a trade's p99
was still 7 ms against a floor of 1.5. Nothing explained the answers' long tail either. The old timestamps had been a
throwaway patch, and gave only medians.

## Timing the stages

| Option | Why not, or why |
| --- | --- |
| A histogram for each stage | Kept for the metrics, but percentiles do not add up, and say nothing of where a slow order's time went |
| Stamps that travel with the order | Replicated content cannot hold a node's clock |
| Timing only in sampled windows | Cuts off the long stalls, which are the point |
| **Each leader keeps a ring of its latest entries' times, and `bench` joins them by ID** (9db347f) | Three clock readings an entry. It needs one clock, so one machine |

The generator adds when it sent one request in eight, and how long the answer can have lain unread.

All figures here are in ms, at 300,000 requests/s of `burst` on a quiet 32-core virtual machine, with the variants in turn.
Cells list every run. These are the mean stages of the middle tenth of trades, at a6b4e8c and 5abcb66:

| | 40,000 connections, disk | 200 connections, free syncs |
| --- | --- | --- |
| The generator, late to send | 0.13 | 0.24 |
| Through a gateway | 0.82 | 0.69 |
| The four commits | 1.83, 1.42, 1.74, 1.26 | 0.38, 0.33, 0.36, 0.27 |
| The four applies | 1.10 in all | 0.27 |
| The four hops between groups | 1.46 in all | 0.55 |
| To the reader | 0.40 | 0.24 |
| In all | 10.1 | 3.3 |

- **The answers' tail is the gateways' sending.** For the slowest 1% of answers over 40,000 connections, the way back
  through a gateway took 14 to 121 ms, and the generator's reading mostly under 3. Our guess had been the generator, whose
  lanes send before they read. By [the cost of a send](connections.md#the-floor), a gateway's loop is about 85% busy at this rate, and it reads first.
- **A commit with nothing to sync takes 0.3 ms.** By reading, that is four wake-ups in a row: the follower, its disk thread, the
  follower again and the leader.
- **On the disk, a commit is about two and a half syncs long,** which fits waiting for the previous sync to end.
- With free syncs, 2.4 to 3.1 ms of the slowest trades' 9 is the last step, to the reader. We have not found out why.

## Overlapping the bus's commit with order management's

The bus's leader relays a block of results as it proposes it, if the block will pass the fence and the chain check. The
model `overlap.pml` came first, and has the three rules that the Java follows: trades wait for the bus's commit, so does the
cursor, and a relayed block's generation is checked. The simulator checks the first, with two planted bugs. It has no
restores, so the generation is checked only in the model and a unit test.

| Trade | Five commits (9db347f) | Four (5abcb66) |
| --- | --- | --- |
| 40,000 connections, p50 | 13.5, 11.9, 10.7 | 9.2, 8.9, 10.4 |
| p99 | 27.6, 27.7, 27.1 | 17.9, 26.9, 21.4 |
| The answers' p99 | 25, 37, 36 | 64, 63, 54 |
| Free syncs, p50 | 3.57, 3.56, 3.62 | 3.41, 3.34, 3.31 |
| p99 | 7.8, 7.9, 8.3 | 7.3, 7.7, 7.5 |

Both were timed before they were rebased onto a few later commits. The answers' tail was worse in all three runs, and at a6b4e8c it
was 26, 61 and 22; it varies too much to say that the overlap causes it.

**Holding trades back.** The first version remembered, for each applied range of results, the last trade before it. By reading, that
missed entries whose callbacks a cancelled handover had dropped. The second took a snapshot of every intake whenever trades
appeared, and so would have let one dead bus group stop the trades of all the others. A trade names its own result, so the third
simply reads the block that is about to go. Having the bus refuse an early trade needs no message, but works only where
one bus group has both streams.

The bus's word on what it has committed was first kept as a maximum, in order management and in the simulator's check alike. A bus
that lost its tail was then refilled with trades whose results it lacked. The word now lapses with the link that brought it.

**What it costs.** If the bus's leader dies after relaying a result, and that result's matching group then has no majority,
the trade cannot be published, and nor can later ones in its stream. Before, that trade would not yet have existed.

**Receipts.** A result must follow its receipt in the log. With the relay both are often read in one poll, in either order,
so results are proposed only after the poll.

## What the new duties cost

The overlap did not pay for what safety added: three ledgers, larger messages, and a snapshot for each second of applying.

| Trade | 0.1.0 | a6b4e8c |
| --- | --- | --- |
| 40,000 connections, p50 | 8.3, 8.1, 8.8 | 10.3, 10.9, 10.1 |
| p99 | 18.1, 16.0, 19.1 | 20.3, 21.6, 18.5 |

| With four commits | p50 | p99 |
| --- | --- | --- |
| 200 connections: 0.1.0, for comparison | 8.3, 7.2, 7.3 | 22.4, 11.8, 11.7 |
| As built | 7.9, 6.8, 7.1 | 15.4, 12.5, 13.2 |
| Ledgers commit every 500 ms, not 50 | 7.6, 6.8, 8.3 | 14.9, 13.8, 15.7 |
| Snapshots only by bytes of log | 6.7, 6.8, 7.0 | 11.4, 12.1, 12.5 |
| Both | 6.7, 6.8, 6.0 | 12.9, 12.8, 12.2 |
| 40,000 connections, on a busier host: as built | 13.1, 10.0, 13.7 | 29.1, 22.1, 31.8 |
| Snapshots only by bytes of log | 8.4, 12.2, 9.9 | 15.6, 26.4, 21.1 |

We suspected the ledgers' syncs, wrongly: fewer and larger transactions only made the slowest commits slower. The snapshots
are the likelier cause, since even the bus's commit, with nothing to apply, slows down beside them. They stay, because they
bound the silence after a power cut. Writing only what has changed would serve both ends.

## Not yet built

Several writes in flight; syncing without a hand-off; entries at once to the follower that serves reports, with only its
sync put off; gateways that rest only when busy; an output thread on the leader; incremental snapshots.
