# The roofline of the top rate

The aim is 2 and then 3 million orders a second on one group of each kind, at 7 us of processor time an order. That leaves any one thread 500
and then 333 ns an order. **Order management's applying thread takes 500 to 600, and is the first to be full.** Matching's is next, at about 260.
The machine is a 32-core AMD EPYC virtual machine, and the load is `steady` over 1,000 connections: 0.57 results and 0.04 trades for each request.

## What the hardware gives

| | |
| --- | --- |
| A line from memory, alone; among many | 135 to 190 ns; 13 to 17 ([method](applying-orders.md#roofline)) |
| A line to another core and back, in C: the medians of eight pairs of cores | 490 to 511 ns for six pairs, and 160 and 180 for two |
| A `send` to a trader; a `recv` | 10 to 12 us; 2.4 to 3.3 ([method](gateway-writes.md#the-roofline)) |

The guest is shown one third cache, but most pairs of cores evidently share none, and it cannot choose. So a line that changes hands costs 250 ns,
which is more than one from memory.

## Each process, at 1 million/s

From one run of `bench --workload steady --connections 1000 --rate 1000000` at 33a10d6f, and async-profiler in the same run. Other work crowded
that machine, so its waits mean nothing. A core is 1,000 ns an order. Lines and bytes are estimates from the code and the formats, and so is the least.

| Process | How many | ns an order, in each | Of which | Lines of state | Bytes in, out | Least |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways, together | 4 | 6,300 | `send` 41% and `recv` 30% of their loops: about 0.36 and 0.49 calls an order. Java is under 1,400 | 2 | 46, 46 | 900 at 3 million/s if each trader is served every 5 ms, and Java's 500 |
| Order management, a follower | 2 | 1,000 to 1,070 | Applying 520 to 550; sorting and sending reports 120; log and segments 130 | 11 | 29, 47; reports again | 300 and 150 |
| Its leader | 1 | 1,390 | Applying about 500; polling about 350 | 11 | 29, 47; its log twice | 300 and 150 |
| Matching, a follower | 2 | 490 to 520 | Applying 260; log and segments 130 | 6 | 16, 12 | 200 and 60 |
| Its leader | 1 | 940 | Applying about 260; most of the rest is polling | 6 | 16, 12; its log twice | 200 and 100 |
| The bus, a follower | 2 | 270 | Turns and syncs, not orders | 0 | 13, 13 | 50 |
| Its leader | 1 | 970 | Mostly polling | 0 | 13, 13; its log twice, and each reader's copy | 100 |
| A ledger | 3 | 400 | SQLite about 45%. It pays for trades, not orders | | 1, a row for each trade | 150 |
| **The cluster** | | **14,700** | | | | **about 4,300** |

Much of this is paid by the second and not by the order: three leaders that poll, and gateways that make a call for each ready connection in each turn.
Those 8 cores would be 2.7 us at 3 million/s. So 7 us an order follows from the rate, and cannot be had at 1 million.

## Which threads are full

On an idle machine, with more offered than the cluster can take: `--warm-up 2 --seconds 5`, one run each. The build is [that of the partitions](partitions.md),
on one thread. Cells are the busy part of a core, for each thread. Neither rate was held: a trade's p99 was 6.1 and 8.2 s.

| Thread | 1.5 million/s offered, 11.5 s withheld | 2 million/s, 2.9 s |
| --- | --- | --- |
| **Order management's applying thread: the leader's, a follower's** | **0.87, 0.83** | **0.89, 0.89** |
| Its loop: the leader's, which polls, and a follower's | 0.75, 0.28 | 0.82, 0.24 |
| Matching's applying thread | 0.36, 0.37 | 0.38, 0.40 |
| Its loop: the leader's, which polls, and a follower's | 0.59, 0.08 | 0.66, 0.08 |
| The bus's loop, likewise | 0.70, 0.08 | 0.76, 0.09 |
| A gateway's loop, of eight | 0.65 | 0.58 |
| A ledger's thread for trades | 0.16 | 0.15 |
| The cluster's cores; the generator's | 16.8; 9.0 | 15.7; 9.1 |

- Only order management's applying thread is full. Most of its idle tenth is probably the hand-off between two stretches.
- Matching takes a little over two fifths as long. So it would be full at about 2.3 times the present top rate, and 3 million/s needs it quicker too.
- Only 6 or 7 cores are idle, so a design has about two more threads for each replica of order management, and none of them may spin for nothing.
- **Past the limit, results fall behind requests.** At the median, entries waited 190 ms to be applied, and results 820 to 1,060 ms more to enter the log. By
  reading, eight gateway loops may have 4 MiB unapplied, and results only 2 MiB. Orders then stay open for longer, which makes applying slower still. This was not tested.
