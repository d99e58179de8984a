# What a restart costs the other nodes

## The problem

With its three leaders killed in turn, the main job had a trade's p99 of 37 ms, against 11 to 13 with no fault. In that run 96% of the slowest trades fell in two spells after a killed node was *started again*.
The deaths themselves [cost little](failover.md#the-slowest-answer-is-the-restarts).

For ten seconds and more after its start, a replica's group took 2 to 3.5 cores more than usual. One of those replays. The rest, by the trials below, is mostly four compilers and the warm-up. The machine has 27 of its 32 cores
busy already, a gateway's loop is 83% busy and the load varies by half. So whichever thread must share its core falls behind for as long as that lasts. The slowest trades had lost their time in the generator, and the slowest answers there or on the way back through a gateway.

This is a cost of sharing a host. A replica on a host of its own takes nothing from the others.

## Why priorities had not helped

Nodes' compilers at nice 10 had gained nothing. A program in C shows why. One thread works, and yields every 0.1 ms or never. A busy loop shares its core. Cells are the worker's share of the core on Linux 7.3, from 0.7 s each.

| The busy loop is | In another session | And the worker yields | In the same session | And the worker yields |
| --- | --- | --- | --- | --- |
| Ordinary | 0.49 | 0.50 | 0.50 | **0.04** |
| At nice 19 | 0.50 | 0.50 | 0.98 | 0.71 |
| In the idle class | 0.50 | 0.50 | 1.00 | 0.92 |
| In a session at nice 19 | 0.96 | 0.98 | | |

Each node has a session of its own, so a thread's priority does little against another node. And within a session, a thread that yields gives up nearly everything.

## Options

Designs [took turns within a run](order-path.md#measuring-on-a-noisy-host), in random slices of 0.6 s, while seven followers were killed and restarted in 50 s. The load was 300,000/s over 40,000 connections, on a 32-core AMD EPYC
virtual machine whose host withheld 0.3 s. Every answer was checked. The switches and their script are a patch in 89502462.

Cells are the fitted factors on a slice's waits, from 82 slices. One standard error is about a tenth. The middle slice had a trade's p50 / p99 of 8.1 / 22.4 ms.

| | A trade's p50 | Its p99 | An answer's p99 | Cores |
| --- | --- | --- | --- | --- |
| All nodes' compilers and warm-ups on two cores | 0.74 | 0.62 | 0.48 | -1.7 |
| That, with ledgers on five, and cores apart for gateways and for replicas | 0.68 | 0.50 | 0.50 | -2.0 |
| Ledgers' and restarted nodes' sessions at nice 19 | 0.85 | 0.90 | 0.86 | |
| The generator spins without yielding | 1.06 | 1.04 | 1.05 | |

**Slices flatter such a design,** since the compiling that one slice puts off is done in the next. The second row, held for a whole run with eager spare writers, was a disaster on a quiet host: 37 / 505 ms. Order management
was behind from the first second, before any kill. We infer that the warm-up leaves much for the first seconds of load to compile, and that two cores are too few for thirteen nodes.

## Decision

Only a replica that starts at least 13 s after most nodes of its host is held back (`Neighbours`). Its compilers and its warm-up get two cores (`Seating`). That applies only under load, and ends after 30 s or when it leads.
Nodes that start together are as they were, and so are gateways, for whose compiling traders would wait.

`bench --warm-up 8 --seconds 40` with its three kills, in this order, on a host that grew quieter. Waits are in ms.

| | Withheld, s | A trade's p50 / p99 | An answer's | The worst answer of each kill, with its restart | Cores | Matching, order management caught up after, s |
| --- | --- | --- | --- | --- | --- | --- |
| Held back | 212 | 33.5 / 279 | 41 / 326 | | 18.5 | 21.6, 24.4 |
| Before | 83 | 14.0 / 111 | 18.6 / 164 | | 18.5 | 11.3, 19.2 |
| Before | 28 | 10.9 / 39.5 | 13.5 / 58.2 | 273, 135, 104 | 18.2 | 12.9, 15.9 |
| Held back | 10 | 7.3 / 21.2 | 8.9 / 28.7 | 119, 67, 82 | 17.4 | 9.6, 16.7 |

**There is no quiet pair,** and these runs follow the withheld time as well as they follow the change. The last is the best that we have seen with kills. Earlier ones had 28.7 with 2 s withheld, and 37.2 with 10 in a run of 20 s.
So the gain rests on the slices, and its size is not known. The slowest answer still misses its aim of 60 ms.

## What is left

- A restarted member of order management needs 12 to 17 s to catch up at this load, and the group has no spare for its digests meanwhile. That replay was not profiled.
- The first second or two of a start, before the node hears its leader, are not held back.
- A new leader takes its own core only 0.1 to 0.2 s after its election.
