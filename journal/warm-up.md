# Warming up

## The problem

Under full load from the first instant after `up`, trades waited 1 to 3 s. Compiling also went on for far longer than anyone
had thought. After 15 s of load at 60,000 requests/s on 8 cores, each replica's optimising compiler still used 4 to 8 s of
the next 40, because code that runs once a turn needs thousands of turns to qualify.

Replicas already ran one failover in the simulator as they started. That loaded classes, but gave every call on a socket, a
disk or a clock a simulated receiver, and kept the simulator in the server.

## Options

| Option | Why, or why not |
| --- | --- |
| Trade on the real cluster, under reserved accounts | It would be in the log, the streams and the ledgers for good |
| The cluster's processes form a second cluster with each other | Each would compile only its own code. But it needs more ports between hosts, and a node that restarts alone has no partners |
| Warm up, and then join the group | Nothing would compete with the node. It would be away for 10 s more at each restart |
| Java 25's ahead-of-time profiles | Kestrel runs on 17 |
| **A private exchange in each process, beside the node** | The production classes on real loops, sockets and files. It is given a folder and a kind of group, and nothing else |

The node's own kind has three members there, so one process is leader, quick follower and slow follower at once.

## Making it cheap enough

Thirteen processes warm up at once on the benchmark's 32 cores, so each may use about 35 core-seconds. One node alone, on 8 cores:

| | Core-seconds | Of which in the kernel |
| --- | --- | --- |
| A loop for each private node | 48, 50 | 15, 17 |
| One loop for all but the leader that crashes | 34, 37, 44 | 7, 7, 10 |

The optimising compiler took 17 to 22 s of that. Two thirds of a gateway's share, and up to a quarter of a replica's, went to
code that only the other parties run. Those packages are now left to the quick compiler.

Files are not synced, since some sixty private logs would queue before the real ones.

A node's compilers are limited to its share of the host. It stops when they have worked for under 0.4 s in a second, or after 13 s.
It gives way whenever the node's own threads use a fifth of a core, so a node that restarts under load does little more than
the one failover.

## The result

`bench --fault none --connections 1000 --warm-up 0 --seconds 6` at 300,000 requests/s on 32 cores. Waits are a trade's, in ms.

| | `up`, s | p50 | p99 | Worst |
| --- | --- | --- | --- | --- |
| Before, on an earlier day | About 5 | 573 | 1,767 | |
| The warm-up alone | 15.4 | 6.9 | 24.5 | 55 |
| The same with 40,000 connections, where the generator itself was up to 64 ms late | 15.9 | 9.5 | 55 | 104 |
| With [memory made ready](pauses.md#first-touches), and other work on the order's path | 13.2, 14.4 | 7.4, 6.2 | 18.0, 14.3 | 40, 24 |

In 30 s of load after it, a replica's optimising compiler used 0.2 to 0.8 s. With every process killed 32 s into that load, trades were
published again 7.5 s after the start, and 0.2 s after the last election (one run).

A cluster of 20 accounts and one replica a group, on 8 cores, took 6.0, 3.5, 3.4 and 4.4 s to come up, against 7.6, 3.9, 4.9 and
3.9 with the simulator's rehearsal. It holds 3% more memory. The demo's first trade came 6 s later with a full warm-up running
behind it, so it keeps to the brief one.

## Traps

The compiler normally leaves out branches that it has never seen taken, and throws the code away when one is. One node's
warm-up, two runs each:

| | Optimised methods thrown away | The optimising compiler's seconds |
| --- | --- | --- |
| Java's default | 108, 114 | 18.5, 15.6 |
| **`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`** | 9, 10 | 15.6, 12.5 |
| And `PerMethodSpecTrapLimit=0` | 5, 2 | 13.8, 13.5 |

The last is experimental, and removes only guesses about whether a buffer is in the heap, which the warm-up corrects anyway.

## A restart

A restarted follower was deaf for 4.1 s on 8 busy cores. About 0.4 s went to the JVM and its heap, 1.5 to parsing the command line and
the cluster's file, 0.7 to keys and sockets, and 1.0 to opening the node and its log. Most of it was loading 3,000 classes.

| Seconds until an idle node listens | |
| --- | --- |
| No archive of classes | 1.00, 1.16, 1.19, 1.23 |
| The archive that `up` makes for commands | 1.03, 1.19, 0.87, 0.93 |
| **An archive of a node's own** | 0.63, 0.66, 0.75, 0.68 |
| And no touching of the heap beforehand | 0.65, 0.65, 0.59, 0.65 |

At full load on 32 cores, the three restarted leaders of one run voted again after 1.2, 1.8 and 1.8 s. A node still reads its snapshot
before it listens, which took 0.4 to 1.3 s after 32 s of peak load.

## What is left

- A node that is still warming up may stand for election. Holding it back would delay a failover whenever its log is the longest.
- The first seconds of a warm-up fill every core, and a group then often has an election more than it needs.
- Ledgers, FIX, WebSocket, TLS and the Kafka client start cold.
