# The five commits

## The problem

With 200 connections at 300,000 requests/s, and after 18 s of warm-up, a trade took 8.6 ms at the median. A chain of five
groups that only copy and sync takes 5.3. [Earlier work](speed.md) had guessed at the causes, so this time every replica
wrote a timestamp at each step of each entry, and the files were joined afterwards.

| Median, us, at bf405e1 | Order management | Matching | Bus |
| --- | --- | --- | --- |
| Leader's append to the follower's | 182 | 151 | 93 |
| Waiting for the follower's next sync to start | 310 | 347 | 174 |
| To the disk thread and back | 104 | 107 | 98 |
| The write and flush | 406 | 413 | 404 |
| Synced to the leader hearing of it | 150 | 125 | 105 |
| Append to applied and sent on | 1,610 | 1,510 | 1,036 |

The bus does next to nothing with an entry, so the difference from it is what applying costs a commit. The commit index
arrives with the next entries, and a replica applied first. So every sync began one batch late.

## Options tried

One run each of 6 s, on 22 cores while the other ten compiled code. Trade waits, in ms.

| Design | p50 | p99 | Kept |
| --- | --- | --- | --- |
| Apply, then sync and send (bf405e1) | 8.6 | 15.9 | No |
| Sync and send what has arrived, then apply | 7.6 | 57, from one stall outside the replicas | Yes |
| And the follower that the last commit did without gets its entries every 2 ms (28a1c73) | 6.5 | 13.5 | Yes |
| And every loop spins for 0.5 ms before it sleeps | 6.0 | 12.6 | No: four more cores |

Holding back from one follower cut a sync from 400 to 330 us, because nine writers keep this disk's one queue nearly full.
Unlike [a leader that skips its syncs](speed.md#options-tried), it never waits for the slower follower: whichever answers
first stops being the spare, and a stall of the other costs at most 2 ms. It made the log alone slightly slower (p50 737 us
against 704), where three writers leave the disk room.

Three smaller changes followed.

- **Confirmations in bulk** (7fa6b71). Telling a sender that a block is applied only opens its window, yet cost a send and
  a wake-up on the order's path. We did not time this alone.
- **Slices of 24 KB instead of 128** (494851b). At 900,000/s the p99 of the leader's turns fell from 5.1 ms to 2.1, with
  16 KB. One pair of runs, on an overloaded machine.
- **Zeroing at an even pace** (211b9f6). Members fill a log file at the same moment, and each then zeroed the next at full
  speed. The log alone still has a p99 of 2.3 to 3.2 ms while it makes new files, and 1.3 once it reuses them.

## What stops it

A commit on the bus, with nothing to apply, now takes 0.8 to 0.9 ms. The floor's take 0.93 to 1.07. Over half of that is
the disk: it has no forced-unit-access writes, so a sync is two requests, and it serves about 30,000 a second. Syncing
less often shortens each sync and lengthens the wait for the next by as much. So five commits in a row, plus a gateway,
cannot come in at three quarters of a floor that is the same five commits. The waits at 30,000/s and at 300,000/s are
close (7.3 and 8.2 ms), which says so too.

Only fewer commits in a row would do. We did not build either way to that at the time. The first has [since been built](overlapping-commits.md),
and the stage times there show that the disk is not the only limit.

| Overlap | Saves | Why not |
| --- | --- | --- |
| Order management commits results while the bus does | One of five | If the bus's leader dies just then, funds are released for a result that is not on the bus. The job says the bus comes first |
| Matching commits orders while order management does | One of five | Only committed input may leave a node |

## Failover

A killed replica closes its sockets 28 to 32 ms after the signal, with 600 MB resident. What follows was slow because the
JVM had compiled a follower: the first branch that only a leader takes threw the code away. With
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` (9cc0094) it compiles every branch.

| One run each, 200 connections, ms | Matching | Order management | Bus |
| --- | --- | --- | --- |
| Silence, no rehearsal | 82 | 90 | 92 |
| With the rehearsal at start-up | 62 | 86 | 63 |
| And with the flags | 51 | 68 | 65 |

The books alone ran no slower with the flags. The process's first thread is gone 1 ms after the signal, so a watcher
beside each node could save most of the 30 ms. It would be a second process a node, with keys of its own, and we left it.

## Wrong guesses

- That the host's other tenants made runs vary threefold. In the same minutes the floor waited 0.5 s for the host's cores
  and the cluster 200 s. Confined to 16 cores the cluster waited 5 s. The wait follows how many virtual cores keep halting
  and waking, so [fewer, busier threads](connections.md) were the cure.
- That the rehearsal cost seconds and caused the early elections. It takes 0.6 to 1.5 s, and is over before trading starts.
  The one early election that we traced came from a 148 ms turn, as a cold leader took its first orders.
- That two fault scenarios which began to fail had found bugs. Each had only reached its own starting position by the luck
  of its seed, and any change in timing drew other numbers. They now set it up without luck.
