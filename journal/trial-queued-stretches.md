# Trying to break the queue of stretches

A model that wrote none of it read the changes in [top-rate.md](top-rate.md), [shedding.md](shedding.md) and [slowest-trades.md](slowest-trades.md), and then tried them on real processes with three replicas.
It found no wrong answer and no loss. The traders and the checker were those of [an earlier trial](trial-early-apply.md).
The host was so crowded that some leaders got 2 to 7% of the processor time that they wanted, so no time here measures speed.

## What reading ruled out

| Suspicion | Why not |
| --- | --- |
| A queued stretch's entries are freed or overwritten | The log is compacted and spilled only with the machine at rest, and a cut starts a new segment |
| A stretch runs after one that stopped short or paused | It begins only if the one before ended where it was planned to |
| The undo log overruns | That takes over 4,096 writes with no edit between them. We found no such loop in shed runs or receipts, and did not read every other. An overrun throws before any undo |
| The write check reads beyond its bits | An unwatched write reads word 0, which always exists |
| A query that waited for a rest is answered by a former leader | It is vetted and confirmed afresh, and losing the lead drops it |
| The log's thread replaces a snapshot that is being copied in spare time | An offer waits for the image. After a forced admission the step's result is dropped |

## What held

| Run | Checked requests | Faults | Undos |
| --- | --- | --- | --- |
| Beside 1,500 more requests a second, with snapshots due every 32 KiB. It was before the copying in spare time | 62,930 | 7: leaders killed, paused and cut off | 5 |
| Beside 8,000 more a second, with that copying and the followers' longer queue | 48,554 | 4: leaders wiped, killed and cut off | 3 |
| A flood, with order management interpreted. Its applying threads used more time than its loops | 82,106 | 2: leaders cut off | 1 |

Balance queries, lists of orders and deposits ran throughout. No node died or diverged, and each replica had the same streams.

The checker did complain, and we put each case down to the staging or the crowded host:

- Output seemed to come 11 s after an election. The consumer that timed it had not started yet, and another saw it within 2 s.
- 223 FIX orders expired up to 0.9 s early, as orders in a pile [may](../docs/trading/deadlines.md). In the flood, six more FIX orders and a Java one did too.
- The flood had not drained when it was judged. A deposit was answered after the balances were read, and a FIX firm's last orders were still unanswered. So that run does not check them.
- Starved gateways ended sessions as `unavailable`.

## Light traders

The earlier trial saw 3,651 light orders shed. We ran its flood again, for under 70 s at a time, and only counted the answers. Five traders sent about 20 requests a second each.

| Run | Heavy traders' orders shed | Light traders' |
| --- | --- | --- |
| No fault, on a build from before the fix | 64,628 | 0 |
| No fault | 91,266 | 0 |
| Three failovers | 167,702 | 51 |

None was shed at a failover. The 51 were one FIX trader's, 10 to 13 s into the run and before any fault. Its answers had been up to 5 s late since its logon to the cold cluster.
It may have been above its share just then, but we did not show that. No run with failovers was made on the older build.

## Queries starve beside a flood on a very slow leader

With order management interpreted, and no fault, `GET /v1/balances` mostly got 503 for as long as a flood lasted, and one deposit took 191 s.
A build from before the queue of stretches did the same, so it is not new. In the two runs at the host's worst, no order was refused as `overloaded` either.

By reading, a saturated leader now serves queries for 0.1 ms at each rest, which is some 7 ms apart, and each query needs two turns. That would be a few hundred a second, far from the fifth of the time that keys may have.
Queries that nobody waits for any more stay in line. We measured none of this at full speed.

## Not tried

- The full rate, where many stretches are queued at once. We did not count how deep the queue got.
- A host that withholds time. Giving way for that was only read.
- Several groups of a kind, Kafka, an upgrade, a restore, and lost unsynced writes.
