# The roofline of an order's wait

At 300,000 orders/s over 40,000 connections a trade's p99 is 12 to 19 ms, where its four commits alone take 4.5 to 5.1. The cluster keeps 14
cores busy, which is 47 us an order. This page says where that time goes and what the least would be. The machine is a 32-core AMD EPYC
virtual machine with one ext4 disk, and everything shares its loopback. Cells with a slash are p50 / p99 in ms.

## The three largest parts

1. **The gateways' system calls: 17 us an order.** `send` is 54% of their samples, or about 11 us, and `recv` and `epoll_wait` are 18%. A program in C
   [needs 13](gateway-writes.md#the-roofline). All of their Java is under 4 us. Only fewer sends can cut it much, and there is about one for an order.
2. **The price of an entry in nine replicas: about 14 us an order.** They pay for turns, not orders. Leaders poll, which is 42 to 56% of their samples.
   The logs' threads take 3.5 us. A bus follower applies in a tenth of its loop's time; the rest is waking, decoding by reflection, and waking its log's thread.
3. **Applying six times, and posting three times: about 9 us an order.** A replica of order management takes about 1 us, one of matching 0.6, and a ledger 1.3.

For the wait the order differs: the four commits, then the way in with its timers, then the applies. For an answer, the way back is second.

## Each thread

`./kestrel bench --fault none --warm-up 6 --seconds 8` on an idle machine, with a cluster built just after 8a509d41. Cells are medians of three runs, in which the host
withheld 4, 22 and 5 s. "Queued" is time spent waiting for a core. The last column is an estimate, from the C program, the bare path's calls and the profile's shares.

| Threads | How many | Cores | Of those, kernel | Queued | Runs a second | us an order | Least |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways' loops | 8 | 6.37 | 5.23 | 0.20 | 5,200 | 21.2 | 14 |
| Their FIX and WebSocket loops, with no trader | 12 | 0.22 | 0.12 | 0.37 | 4,700 | 0.7 | 0 |
| Their collector's refinement | 4 | 0.16 | 0.01 | 0.06 | 580 | 0.5 | 0 |
| Order management: the leader's loop | 1 | 0.92 | 0.44 | 0.08 | 680 | 3.1 | 1.4 |
| Its followers' loops, which also sort reports | 2 | 1.03 | 0.23 | 0.12 | 4,200 | 3.4 | 2.7 |
| Matching: the leader's loop | 1 | 0.88 | 0.50 | 0.10 | 620 | 2.9 | 0.8 |
| Its followers' loops | 2 | 0.56 | 0.10 | 0.16 | 3,700 | 1.9 | 1.3 |
| The bus: the leader's loop | 1 | 0.92 | 0.63 | 0.06 | 1,000 | 3.1 | 0.5 |
| Its followers' loops | 2 | 0.29 | 0.13 | 0.17 | 4,700 | 1.0 | 0.3 |
| The logs' threads, and those that fill their files | 18 | 1.04 | 0.79 | 0.79 | 25,900 | 3.5 | 2 |
| Ledgers, by process | 3 | 1.2 | | | | 4.0 | 2, for SQLite |
| **The cluster,** with its lesser threads | | **14.0** | | | | **47** | **25** |
| The generator's lanes, which spin | 9 | 8.91 | 7.13 | 0.03 | 450 | 30 | |

By process, gateways take 6.8 cores, order management 2.5, matching 1.9, the bus 1.7 and ledgers 1.2. So 7.5 cores is about the least over loopback.
A log's thread waits for a core three quarters as long as it runs, although a quarter of the cores are idle.

## Where the wait goes

0.4.0 (5eb6bcf) under [the mended generator](generator-as-yardstick.md), in turn with the runs above. A column is one run, headed by the seconds that the host withheld.
Cells are the mean ms of the middle tenth and of the slowest 1%.

| Stage | 1 s | 16 s | 66 s | Least at the median |
| --- | --- | --- | --- | --- |
| The generator | 0.1, 0.1 | 0.1, 2.2 | 0.3, 10.5 | 0.05 |
| Through a gateway into an entry | 1.3, 3.8 | 1.5, 2.5 | 2.0, 8.7 | 0.3 |
| Four commits | 3.1, 6.7 | 4.2, 13.1 | 6.7, 34.4 | About 3, with the hops |
| Four applies | 0.5, 1.0 | 0.8, 2.0 | 1.4, 37.4 | 0.3 |
| Between the groups | 0.4, 0.6 | 0.6, 1.9 | 1.2, 8.3 | |
| To the reader | 0.2, 0.4 | 0.2, 0.6 | 0.4, 1.7 | 0.05 |
| An answer's way back through a gateway | 2.2, 8.7 | 3.4, 9.3 | 5.2, 15.0 | 0.5, for 45 sends on each loop |
| **A trade, p50 / p99** | 5.5 / 9.5 | 7.4 / 19.3 | 11.4 / 92 | |
| **An answer** | 6.7 / 15.2 | 9.4 / 22.0 | 14.3 / 94 | |
| **`bench-bare`,** just afterwards | 3.4 / 4.4 | 3.1 / 4.2 | 3.3 / 4.3 | |

The later cluster is no different: a trade took 7.0 / 15.2, 7.0 / 23.1 and 6.0 / 11.2, and an answer 8.9 / 17.0, 8.6 / 23.6 and 7.4 / 16.8. On the quiet host the commits are
already as quick as the bare ones at the median. The rest is the way in, and for the tail, whatever the host withholds.

## Each stage

The counts are from `perf stat` on every busy thread, and the shares from async-profiler, in one run of `bench` at 8a509d41. Other work
crowded that machine, so its entries were larger and fewer than on an idle one, and its waits mean nothing. Hand-offs are by reading.
A hand-off is a step for which another thread must wake, or come round to its next poll.

| Stage | Thread | Hand-offs | System calls | Syncs | Least |
| --- | --- | --- | --- | --- | --- |
| Into a gateway | Its loop, every 0.4 ms | 1 | A `recv` an order; a `send` a turn | | The same: 2.4 to 3.3 us an order, [in C](gateway-writes.md#the-roofline) |
| Into an entry | Order management's leader, after up to 1.2 to 1.5 ms | 1 | 9,600 `recv`/s, from eight loops and its peers | | 1 hand-off, and no wait beyond the sync under way |
| Each of four commits | Leader's loop, follower's loop, its log's thread, its loop, leader's loop | 4 | Two `send`s; on each node a `futex` to wake the log's thread, `pwrite`, an `eventfd` write, and `epoll_wait` twice; an acknowledgement; the news of the commit | 3, of which 2 count | 2 hand-offs; a follower needs only `recv`, `pwrite` and `send` |
| Each of four applies | The leader's loop; a second thread if 1 ms is waiting | 0, or 2 | | | 0; at 1 million/s an order takes 0.9 us in order management and 0.4 in matching |
| To matching, to the bus, back to order management, to the bus | The next leader's loop | 4 | A `send` and a `recv` each | | The same |
| To the reader of trades | Its loop | 1 | The same | | The same |
| An answer: its receipt | Order management's leader, and a commit | 1 + 4 | As above, often in an entry apart from its results | 3 | One entry for both |
| Its way back | A follower, perhaps the spare that is fed every 2 ms; a gateway's loop; often a sibling or spare writer | 2 or 3 | A `send` to each of eight loops; 0.9 `send`s an order to traders | | 1 hand-off from the leader; 10 to 12 us a `send`, in C |

So a trade has 23 hand-offs where 15 would do, and an answer, with the trader's own, 19 or 20 where 12 would. An entry of requests causes 15 syncs: three each for its
requests, orders, results, settlement and trades, and up to three more for its receipts. The disk took 6,200 flushes a second.

## What was known before

Measured on 0.4.0 (5eb6bcf) on an idle machine, as the range of three runs of 4 to 15 s. The answers were timed by a small client in C
that shares no code with Kestrel, and the bare commits by a forerunner of `bench-bare`.

| A trader's answer | 300,000/s, 40,000 connections | 300,000/s, 200 | 1,000/s, 200 |
| --- | --- | --- | --- |
| As built | 6.6-8.3 / 15-18; 14 cores | 5.1-5.9 / 7.9-9.7; 10 | 3.5-3.6 / 6.6-7.6; 3.6 |
| Without the timers, and with the bus's syncs left out | 4.6-5.7 / **22-69**; 16 cores | 3.6-4.0 / 6.1-9.7; 14 | 2.9 / 4.4-6.6; 3.6 |
| Free syncs | 4.7-4.9 / 7.6-8.5; 12 cores | 3.5-3.7 / 6.1-6.6; 9 | 2.2-3.3 / 6.1-8.8; 3.3 |
| Free syncs, without the timers | 2.7-3.0 / 5.4-7.0; 16 cores | 2.3-2.4 / 3.6-4.1; 14 | 1.5-1.7 / 3.3-5.7; 2.8 |
| **Four bare commits**, one connection | | 3.3-3.5 / 4.6-5.5; free syncs 0.8 / 1.2-1.3 | |

- **The timers** are `Batches`' 1.5 and 1.2 ms, the spare follower's 2 ms and a gateway's 0.4 ms. "Without" means 0.2 to 0.5, 0, 0 and 0.1. With
  free syncs they cost 1.3 to 1.8 ms at the median. Removing them takes two to five more cores, and over 40,000 connections it made the p99 worse.
- **Spending cores fails,** and so does a host that withholds them. In such runs a trade's p99 was 40 and 110 ms, while that of the bare commits
  stayed under 7.
- **Many connections** add 1.5 ms to the p99 with free syncs, and 7 on the disk. The suspect is a convoy: slower commits make larger entries, whose
  answers queue behind each other's `send`.
- **The way back** takes 1.4 to 3 ms at the median, since reports come from a follower that must first hear of the commit.
- **The last step, to the reader of trades,** took 0.3 ms at the median and 2.4 to 4.1 for the slowest 1%, with free syncs.
- **No way of committing is worth more than a sixth** on the bare path. Kestrel's way gave 3.3-3.9 / 4.9-5.9, a follower on one thread
  3.3-3.6 / 4.5-5.1, and two writes in flight 3.7-4.3 / 4.9-5.6.
- **A bus that syncs later** took 0 to 10% off the bare median here, and 35% or more on an Intel host. That does not pay for a weaker bus.
- **The top rate.** 1 million/s of `steady` gave a trade's p99 of 23 ms (Intel, one run), and 1.2 million 51 to 63, on 17 cores.
- **More groups did not help on one machine.** Three of order management and two of matching, at 2.4 million/s over 200 connections, used 25
  cores and fell 6 to 9 s behind. Warm-up and the pacing of single accounts were not ruled out.
