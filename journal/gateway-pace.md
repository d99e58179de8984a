# How often a gateway polls, and with how many loops

## The problem

Gateways took 6.8 of the cluster's 14 cores, and a fixed 0.4 ms lay between a loop's polls, whatever the disk. An answer's way back took 2.2 ms at the median and 8.7
for the slowest 1%. [The roofline](wait-roofline.md) gives 14 us an order as the least, against 21.

## Method

A patch switched designs [within a run](order-path.md#measuring-on-a-noisy-host), on top of the log agent's first build (7baca396). Every combination of the switches got slices of 0.23 s
in a random order, and a row pools all slices with its setting. The load was 300,000/s over 40,000 connections for 9 s, on a 32-core AMD EPYC virtual machine, with every
answer checked. A column is one run, headed by each gateway's loops and the seconds that the host withheld. **The host was noisy, and only cells of one column compare.**
The patch is 550d38fd, which is in the history but not in the tree.

## Polling more often loses

Cells are a trade's p50 / p99 in ms, the median way in, and the gateways' cores.

| Between polls | 2 loops, 58 s | 3 loops, 105 s | 4 loops, 28 s |
| --- | --- | --- | --- |
| **0.4 ms** | 13.0 / 31; 1.56; 7.1 | 9.0 / 31; 1.48; 7.7 | 7.2 / 16; 1.37; 7.8 |
| 0.17 ms | 13.7 / 31; 1.32; 7.5 | 12.6 / 49; 1.24; 8.1 | 8.0 / 18; 1.14; 9.1 |
| 0.08 ms | 15.1 / 33; 1.33; 7.7 | 20.0 / 52; 0.94; 8.3 | 9.0 / 32; 0.85; 8.8 |

An order gets in 0.2 to 0.5 ms sooner, and its trade leaves later in every run. By the last column a turn costs 25 us or more, which would be a sleep, a timer, cold caches and a packet to the leader.

We had guessed otherwise. On a machine that other work crowded, 0.15 ms had looked free (5.97 cores against 5.89) and quicker (7.9 against 8.8 ms), so bdea79e3 paced a loop at a 32nd of what its answers
take. A crowded machine's loops never rest, so it could not show the price.

The interval is now a twelfth of an answer's time, and at most 0.4 ms. That is the old pace for the main job, and a shorter one wherever answers take under 4.8 ms. The shorter
pace was not timed on a quick disk. A longer one was not tried again.

## Who writes

Cells are the way back's p50 / p90 / p99, a trade's p50, and the gateways' cores.

| | 2 loops, 58 s | 2 loops, 74 s | 3 loops, 5 s | 4 loops, 28 s |
| --- | --- | --- | --- | --- |
| **Shared past 8 links; a spare thread for each 256** | 4.1 / 9.1 / 19; 13.4; 7.4 | 3.3 / 6.7 / 11; 9.8; 7.3 | 1.3 / 3.6 / 9.5; 7.6; 8.6 | 1.1 / 3.2 / 7.4; 8.3; 8.7 |
| Shared only past 128 | 4.0 / 9.0 / 17; 12.7; 7.3 | 3.3 / 7.4 / 13; 10.0; 7.4 | 1.4 / 5.2 / 9.7; 7.9; 8.4 | 1.2 / 5.7 / 15; 7.8; 8.4 |
| A spare thread for each 26 | 3.4 / 8.5 / 16; 15.9; 7.6 | 2.6 / 6.5 / 13; 13.3; 7.9 | 1.2 / 3.3 / 8.8; 7.7; 8.8 | 0.9 / 2.4 / 5.8; 7.7; 8.6 |

We expected a socket to be much cheaper to write on the core that had read it. It saves 0.3 cores at most, and lengthens the tail. Eager spare threads still slow trades where two loops are nearly full, [as before](gateway-writes.md#the-tail).

**More loops** break the convoy: the way back took 1.0 to 2.2 ms at the median with three or four, and 3.1 to 3.8 with two. They cost 0.6 to 0.7 cores at a pace of 0.4 ms.
The runs with two loops all met a bad host, so we cannot say what they do to a trade, and the number is unchanged. This is the next thing to time.

## Receipts that wait for their results

An answer and its execution can share a send only if one entry's sync has both. 7baca396 can hold receipts for 0.4 ms to that end. We expected a fifth fewer sends.

| Held, against not | 2 loops, 58 s | 3 loops, 105 s | 4 loops, 28 s |
| --- | --- | --- | --- |
| Packets | +1% | -4% | -2% |
| Gateways' cores | 7.47, 7.41 | 7.96, 8.04 | 8.53, 8.62 |
| A trade's p50 / p99 | 14.6 / 32, 13.1 / 32 | 16.0 / 41, 10.6 / 49 | 8.0 / 22, 7.9 / 27 |

At this load most seem to share a send already, since reports gather while a link waits to be written. That is too little to make answers wait for the bus, so receipts are not held.

## What is left in a gateway

Three quarters of its samples are in the kernel, where the profile is flat. This kernel allows io_uring, but [the test in C](gateway-writes.md#the-roofline) bounds its gain at a tenth, and Netty's transport for it was not tried.

An allocation profile at 40,000/s found nothing that is made for each order. The 0.5 MB/s are messages from order management, which are decoded by reflection. The collector's refinement
threads were busy all the same, because each lent write stored a reference in its long-lived socket. That is now a flag, and those threads fell from 2% of a core to under 0.8% at that rate. A link's frame reader became part of the link, which saves a cache miss that
was 1% of the samples. Neither was timed on an idle machine.

With TLS, sealing and opening records are 24% of a loop's samples at 40,000/s over 5,000 connections, over half of it inside BoringSSL and probably first touches of each connection's state. So a gateway costs about a third more,
which two loops do not have to spare at the main load. The one run at that load, with four loops on a bad host (115 s withheld), said nothing about gateways: the generator fell 5 s behind.

## Three loops

One run each, at 300,000/s over 40,000 connections, on a host that was slow. Cells are mean ms of the middle tenth of answers, and of the slowest 1%.

| Loops of each of four gateways | Seconds withheld | Back through a gateway | Gateways' cores |
| --- | --- | --- | --- |
| 2 | 12, 3 | 3.55, 17.9 and 3.00, 6.9 | 7.4, 7.2 |
| 3 | 5 | 1.68, 3.7 | 7.6 |

On that we gave a gateway a loop for each 5,000 of the traders that it would have after another's loss (4cb07753), which is three here. **It was reverted** after one round on a quiet host, with entries applied
while they sync, and each leader killed and restarted in turn. Cells are ms.

| Loops | Seconds withheld | A trade's p50 / p99 | An answer's | The worst answer of each kill | Cores |
| --- | --- | --- | --- | --- | --- |
| **2** | 2 | 7.8 / 28.7 | 10.0 / 37.3 | 81, 90, 118 | 17.5 |
| 3 | 1 | 8.2 / 31.5 | 9.2 / 39.6 | 72, 78, 110 | 18.0 |

It helps the middle answer, but no p99, and a trade pays for it on a machine this full. Polling every 0.24 ms, with entries 1.5 syncs apart, still filled the machine: the way in fell from 1.9 to 1.0 ms, and a trade's p99 rose to 44.
