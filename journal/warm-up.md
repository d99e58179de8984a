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
