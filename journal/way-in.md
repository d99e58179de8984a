# The way in, the way back, and a gateway's system calls

**Nothing here was kept, and the aims are missed:** the way in still takes 1.2 ms, the way back 2.0 to 2.5, and gateways' loops 6.6 cores. The load is 300,000/s over 40,000 connections, on a 32-core AMD EPYC virtual machine.
The switches and their script are a patch in 89502462.

## The way in

The total is measured, on a quiet host. Its parts are by arithmetic, from the gateways' pace and the leader's gap.

| Mean ms | Now | If a request waited once |
| --- | --- | --- |
| For the gateway's next poll, every 0.4 ms | 0.2 | |
| Reading, the hop, and the end of the leader's turn | 0.3 | 0.3, and a margin for lateness |
| For the next entry, every 1.3 to 1.5 ms | 0.7 | 0.7 |

A gateway has no batch timer at this size. So joining the two waits can gain 0.2 ms at most. The rest is the gap, and the least of 0.3 needs an entry for each request.

To bound the gain before designing a protocol for it, entries and polls were put on one grid of the machine's clock, with the last poll 0.2 ms before each entry. Cells are fitted changes, as 100 times their logarithm, to a trade's p50 and p99, from
random slices of 0.3 s. **Both hosts were noisy,** with medians of 18 and 55 ms, so an effect of 0.2 ms could not have shown.

| | 92 s withheld | 204 s | Cores, in the first |
| --- | --- | --- | --- |
| Entries 1.2 ms apart, with polls in step | -7, -8 | +5, +9 | +0.3 |
| The same, with polls at the worst moment | +2, +5 | | +0.5 |
| 0.9 ms apart, in step | +7, +6 | | +0.6 |
| A gap of two syncs | -5, -2 | | +0.3 |

On a quiet host, in another trial, a gap of two syncs changed the p50 by 0 +- 2% and the p99 by 2 +- 4%, for 0.24 cores.

**Why a shorter gap gains nothing.** A trace of that cluster had the disk 77% busy, with 4,500 flushes a second, and each entry of requests causes about a dozen syncs. A third less gap saves 0.2 ms of waiting, and makes half as many
syncs again for a queue that each trade passes four times. So 0.05 ms more for each commit cancels it. The sketch's 0.4 ms came from separate runs, whose medians differed by that much with no change at all. This is inferred, and was not tried on a quicker disk.

## A gateway's system calls

`perf stat` for one second, on one of four gateways, and so for 75,000 orders.

| | A second | For each order | Least | Share of the loops' samples |
| --- | --- | --- | --- | --- |
| `send` | 84,300 | 1.12 | 1 | 61% |
| `recv` | 78,400 | 1.05 | 1 | 15% |
| `epoll_wait` | 3,800 | 0.05 | | 4% |
| `sched_yield` and `futex` | 4,600 | 0.06 | | |
| **All** | 171,300 | **2.28** | **2** | 79% |

The excess is about what heartbeats and the batches to the leader come to. Over half of a `send` is the *receiver's* TCP stack and its acknowledgement, which loopback runs in the sender's call: softirqs are 37% of the samples. No function
has over 7%, and no method of ours over 2.2%. So fewer calls could save a tenth at most, or 0.6 cores, and the cluster's 12 cores cannot come from here.

## The way back

A loop is 83% busy on average, and the load swings between half and one and a half times its mean. So it falls behind in every burst, and spare writers wake only for 3 ms of backlog. Cells are such changes to an answer's p50 and p99, and then to a trade's, in the same two runs.

| | 92 s withheld | 204 s |
| --- | --- | --- |
| Spare writers for each 96 links, not 256 | -8, -6; -1, -4 | +14, +15; +8, +11 |
| A core for each gateway's loop | -5, +45; +7, +56 | |
| Eight cores for those loops together | -1, -13; +6, -5 | |
| Twelve for gateways and ledgers, and the rest for replicas | -2, -22; -3, -18 | -5, +3; -4, +2 |
| Loops do not yield | | +7, +12; +6, +11 |

No row gained twice. The fourth deserves a quiet host, but it would also cap what gateways can use.

Reports [come from the leader](second-follower.md#the-leader-where-it-is-nearest) only where it is 0.5 ms nearer than every follower, so by reading that puts nothing on its loop here. It was not timed again.
