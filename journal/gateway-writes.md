# A gateway's writes

## The problem

At 300,000 orders/s over 40,000 connections an answer's p99 was 25 to 29 ms and its p99.9 85 to 235, where a trade's p99 was 20. The
eight gateway loops were 85% busy and spun for the rest, and the generator's nine lanes spun for a third of their time.

## The roofline

A C program that only sends and receives 24 bytes, with 5,000 sockets and 37,500 messages/s a thread, and answers 6 ms later. Cells are
the range over two runs on an 8-core AMD EPYC virtual machine, in microseconds a message.

| | A request's `send` | An answer's `send` | `epoll_wait` and `recv`, at the gateway |
| --- | --- | --- | --- |
| **As built** | 7.6 | 10.0 to 11.8 | 2.4 to 3.3 |
| Edge-triggered | 7.9 to 8.2 | 11.0 to 11.9 | 2.6 to 3.0 |
| io_uring: batched sends, multishot receives, registered files | 7.9 to 9.6 | 10.0 to 10.3 | 2.3 to 2.5 |
| 50 sockets a thread | 5.8 to 6.2 | 5.9 to 6.3 | 3.6 to 3.8 |

A `send` on loopback includes the receiver's whole TCP stack, and half of its time is first touches of two cold sockets. There is
little for io_uring to save, so we did not add it. Two more options were tried on half of the sockets within a run, three runs each:

- Reno or CUBIC in place of BBR changed a send by under 2%.
- Turning `TCP_QUICKACK` off after each request took 1.7 to 2.0 us off the answer's send and put 0.6 to 0.8 on the request's. But the packets only
  fell from 2.89 an order to 2.80, so the acknowledgement had moved to a timer. A trader who is silent for 40 ms sends one in any case.

The whole benchmark makes 650,000 sends and 640,000 receives a second, so an order is one of each on the way in and about one on the way
out, although it has 1.45 reports. Reports that wait for a link already leave together, and no receive is wasted. That
is 13 us an order in a gateway's kernel, or 4 cores, and 3 more in the generator's. Gateways really use 6.8 and lanes 6.2. The rest is Java, heartbeats,
and memory that is slower on a full machine.

## The tail

Sorted by gateway and time, the slow answers are episodes of about 100 ms on one gateway or one lane. They match no collection, and they
also come when the host withholds nothing. We did not find what slows the loop. A loop that is 85% busy needs little, and then
takes long to catch up, while its sibling rests.

2bed89f switches designs within a run, as in [the order path](order-path.md#measuring-on-a-noisy-host). Cells are p50 / p99 in ms,
of a trade and then of an answer. The 8-core machine carried a quarter of the load, with one gateway and groups of one node; its cells are the medians of six runs.
Each 32-core column is one run of 10 s, in which a single episode moves a p99.

| Who writes | 8 cores | 8 cores again | 32 cores | 32 cores again |
| --- | --- | --- | --- | --- |
| Each loop for itself, spinning | 4.9 / 13.3; 6.8 / 26 | 6.4 / 19.6; 10.1 / 40 | 8.2 / 33; 10.5 / 40 | 6.7 / 43; 8.2 / 74 |
| Loops help each other, and sleep | 5.4 / 18.4; 8.7 / 28 | | 8.4 / 22; 11.4 / 40 | |
| And spare threads, past 256 waiting links | 5.6 / 17.9; 7.4 / 23 | | 8.4 / 20; 10.7 / 28 | |
| And lanes help each other | 5.3 / 15.8; 6.8 / 17 | 6.5 / 17.8; 9.0 / 25 | 8.1 / 18.5; 10.6 / 31 | 6.8 / 13.4; 8.6 / 26 |
| **And a gateway's loop yields after a long spell of writing** | | 6.5 / 16.5; 8.8 / 20 | | 7.0 / 25; 8.7 / 49 |
| Without that, and lanes sleep too | | 7.2 / 19.7; 10.0 / 22 | | 7.1 / 23; 8.8 / 35 |
| Spare threads past 64 links | 5.9 / 16.6; 5.8 / 19 | | 9.5 / 21; 10.7 / 27 | |

Gateways went from 8.0 cores to between 6.8 and 7.1.

**Eager writers slow trades.** We expected separate threads for sending to be the cure. They halve the time from order management to the trader,
and add about 1 ms to the median trade: every gateway's burst then takes several cores at the moment when that commit's trades need them, and Linux
queues a waking replica behind a writer even beside idle cores. Lending has a little of the same cost, 0.4 ms on the 8-core machine and 0.1 or less on 32 cores.

**One reading loop a gateway, with two writers,** halves the leader's batches. But at 75,000 orders/s reading and sorting alone take
over half of a core, so on 32 cores orders waited 6 to 34 ms at p99 to get in, against 6 to 8 with two loops.

**A look-ahead** that touched the sessions of a batch of reports or sockets first saved 2 to 4% of a gateway's time, for a method in ten classes. It was left out.

**Lanes that sleep** save 2.6 cores, and we tried them again with a short slice from the scheduler, in one run on 32 cores. A trade took 5.8 / 12.5 with a slice of
1 ms and 5.7 / 16.9 with 0.5 ms, against 5.5 / 11.0 with spinning lanes, 5.6 / 10.1 with the gateways' yield, and 5.6 / 11.5 with a short slice for gateways alone. So lanes
still spin, but yield. On 8 cores sleeping was no worse, at 3.1 / 6.5 against 2.9 / 7.9 as medians of six runs, so that is not settled.

**A lane that is behind with its reading** then made much of the answers' tail, since its sends were too few a turn to be lent. It now leaves them all to its
siblings. At 100,000 orders/s on 8 cores an answer's p99 went from 14.4, 16.5, 13.6 and 47 to 13.3, 12.9, 11.7 and 16.3, and on 32 cores from 21 to 17. Polling twice as often, in gateways or
in lanes, gained nothing there.

## What is left

One run of 12 s at 52b9972, on a quiet host and with the replicas' own changes of that time: a trade took 5.3 / 11.4 and an answer 7.1 / 18.0, with a p99.9 of 26. Gateways
used 6.9 cores. So the answer's p99 is still above the trade's. The way from order management's leader back through a gateway takes 2.6 ms at the median and 11 for the slowest 1%. By
arithmetic, about 1 ms of the median is the wait of the follower that gets its entries every 2 ms. Reading from the other would put the sorting of reports on the commit's path, and was not tried.
Eight cores for the whole cluster are out of reach over loopback, where the gateways' kernel alone needs four. Answers during a refill were not measured again.

## A quiet venue

A paced loop used to rest after every poll, so an order met a resting gateway on its way in and out. Now polls that find little may come at once,
while their average keeps the pace. One run at 1,000 orders/s on 32 cores:

| | Median answer, ms | Cores of gateways and replicas |
| --- | --- | --- |
| A rest after every poll | 3.9 | 3.5 |
| **Only on average** | 3.4 | 3.2 |
| And both followers get entries at once | 3.2 | 3.7 |
| Or every loop polls for 1 ms before it sleeps | 2.7 | 10.9 |
| Both | 2.2 | 11.3 |

The three commits before "accepted" take 1.9 ms of that. 0.1.0's medians were 4.1 to 6.4 ms, by interface, so a third of them is below what
this disk allows. Reading reports from the leader while it is quiet was not built.

## A lost gateway

On the 8-core machine, one of two gateways with 9,000 traders each was killed at 40,000 orders/s. The other's traders had a p99 of 7 to 35 ms before that, and
the target is 1.5 times as much. We expected handshakes to swamp the gateway. But in a profile the lanes were full and its loop was not: a lane
carries traders of both gateways, and dialled for all the lost ones at once. Cells are three runs, in ms. The second and fourth rows were patches.

| Four lanes that | The others' p99 in the worst half second | The lost traders' |
| --- | --- | --- |
| Dial at once | 419, 607, 555 | 980, 1,423, 1,267 |
| Each carry one gateway's traders | 80, 166, 111 | 1,181, 1,683, 1,346 |
| **Dial one a turn** | 328, 224, 300 | 1,108, 1,037, 1,168 |
| Each carry one gateway's, which starts two handshakes a turn | 92, 125, 123 | 1,457, 1,694, 1,768 |

The second row is what independent traders would see, about ten times their usual wait for 1.5 s. Rationing handshakes did not help it. Its worst
half second is the third, so the resends and missed reports that follow the logons are the next suspect. The target is missed. [A later trial](lost-gateway.md) has figures at full size.
