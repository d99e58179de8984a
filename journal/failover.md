# Failover in milliseconds

## The problem

A leader's crash at 300,000 requests/s silenced the bus for 43 to 80 ms, and the worst trade waited about 200. The targets are
35 and 75 ms, and 100 and 140 for a freeze or a partition.

`bench` made it look more uniform than it was. A silence that began just before the next fault counted for the fault before too,
so each row showed the worse of two. A fault's row also includes its node's restart, 3 s later. On one machine that JVM competes
for cores with the generator, whose lag is part of every wait.

## The timeline

Milliseconds from the kill of matching's leader, at that load on 32 cores, from a build with extra log lines. Each column is one
failover. The last also has warmer code, from [warming up](warm-up.md). "Least" allows 0.1 ms for a message and 1 for a sync.

| Done | Before | With lifelines | And no waits for a tick | Least |
| --- | --- | --- | --- | --- |
| Both followers know of the death | 45.7 | 6.5 | 4.0 | 0.3 |
| Pre-vote | 54.0 | 10.0 | 5.0 | 0.5 |
| Vote, with both ballots synced | 59.8 | 16.5 | 6.6 | 1.7 |
| The term's first commit | 63.8 | 19.9 | 8.5 | 2.9 |
| Checksums compared; leading | 65.4 | 21.4 | 10.4 | 3.1 |
| Order management has found the leader | 66.0 | 23.2 | 11.9 | 3.2 |
| The bus has committed the fence | 72.3 | 28.2 | 12.1 | 4.5 |
| The first result is read | 74.7 | 30.4 | 13.4 | 5.9 |
| Orders waiting at the fence of `orders` | 20,395 | 8,376 | 4,218 | |
| The worst trade | 105 | 54 | 29 | |

The first row includes 1 to 3 ms in which `bench` finds the process and signals it. Order management's failover is the dearest,
because the new leader's one thread must take the gateways' backlog and then its results. Its worst trade fell from 241 to 84 and 39.

## Noticing a death

Linux frees a killed process's memory before it closes its descriptors. That took 37 to 50 ms here, and grows with the state.

| Option | Why, or why not |
| --- | --- |
| A timeout of 15 ms under load | Working leaders are silent for up to 42 ms |
| Peers watch `/proc` | Only on one machine |
| Fewer pages | The heap and the state already have huge ones |
| A small process that dies with the node | It needs keys, TLS and a port of its own, or an unauthenticated word |
| A second process that shares the memory, so that the sockets close first | It would serve every link, but needs native code that runs outside the JVM's threads |
| **A socket that only a blocked system call keeps open** | Chosen. The others were not built |

A signal interrupts the call before the process starts to exit, and the socket closes with the call's reference. In a test
program with 300 MB of small pages it closed after 0.3 ms, and an ordinary socket after 52 and 63. It needs `dup2` and `ppoll`,
which neither the JDK nor Netty offers, hence JNA. Reading through Netty would have been unsafe: after a stop the call is made again,
on a number that may by then be another socket's.

SIGSTOP interrupts the call too, and we found no way to have one without the other. A stopped leader does not serve, so
replacing it is right. But `bench`'s `freeze` no longer measures the timeout. The figures for a silent loss are from a build
without lifelines.

A lifeline is paired with one link, and its end closes that link. Closing all of a member's links instead would let an old
lifeline, which a partition had kept open, close the links that replaced it. A single broken lifeline costs one follower a redial,
since the other refuses the pre-vote.

## Waits for a tick

Many turns in the timeline took 4 to 5 ms, and we took them for waits for a core. They were the loop's idle tick. A candidate's
first question, its request for votes, a publisher's fence and an intake's subscription were each due "now" by a fresh reading of
the clock, and were compared with the turn's earlier one. So each waited for the next event or tick. The request for votes
usually left when the candidate's own ballot was synced, which put the two syncs in a row. The simulator's clock stands still
within a turn unless a processor is slowed, which hid all this.

Two things were tried because of the wrong guess, and one more for the backlog. None was kept.

| Tried | Off | On |
| --- | --- | --- |
| Members spin from the loss of their leader. Mean silence / worst trade of 8 failovers each, in turn | 14.5 / 32 | 15.3 / 31 |
| Gateways go on reading reports from a new leader for 0.4 s. The same | 14.4 / 31 | 15.4 / 32 |
| A scheduler slice of 0.1 ms for replicas' threads. A result's p50 / p99 in alternate seconds, with no fault | 10.5 / 26 | 10.7 / 31 |

A receiver could answer a repeated fence without a commit, which would save one of the five syncs. We left that, because
the rule that a tail comes with a committed fence is worth more than a millisecond.

## The timeout

A silent loss costs the timeout, up to one tick, and about 12 ms. So 100 ms could not meet the target, and the default is 75. The
longest silence of a working leader was 34 ms in ten minutes at 3,000 requests/s on 8 crowded cores, and 42 ms on 32 cores while
thirteen processes warmed up. Ten unbroken minutes at full load have not been run. A false election now costs about what a stall of 15 ms
more would.

## Followers

One run at full load gave these p99s of a trade in single seconds. Seconds with no fault had 13 to 33 ms, so a rise of a quarter
can be neither shown nor ruled out.

| A follower is | p99 of each second, ms |
| --- | --- |
| Frozen for 2 s, and then catches up (order management) | 17, 28, 25 |
| Stopped for half of every 80 ms (matching) | 15, 21 |
| Wiped and rebuilt (order management) | 37, 22, 22, 17, 16, 22, 16 |

In the wipe's first second every log's syncs took about 10 ms, while its files were deleted from the shared disk.

## The slowest answer is the restart's

0.6.0's slowest answer in a run with three kills was 180 to 222 ms, and the aim is 60. We suspected the election, cold code and the backlog's sends. A build that prints the worst wait by the time when a request was due
separated the kill from the node's restart 3 s later. Cells are ms, at 300,000/s over 40,000 connections on 32 cores, with 1 s withheld. A row is one run.

| Build | Leader of | Bus silence | Worst answer from the kill | From the restart |
| --- | --- | --- | --- | --- |
| Before applying while syncing | Order management | 19 | 45 | 45 |
| The same | The bus | 27 | 42 | 92 |
| After, with three loops and a shorter gap | Matching, order management, the bus | 17, 16, 29 | 86, 46, 75 | 39, 223, 245 |

After order management's kill, answers stop for about 25 ms, and a trade's wait is normal for requests that are due 50 ms later. The bus's kill hardly delays answers, which do not need it. The longest waits come in the second
after the node is started again. The machine then has 27 of its 32 cores busy before the new process takes any, and the generator itself was 74 ms late. In the run with 92, the slowest answers lost their time on the way back through a gateway.
So this is probably competition for one machine's cores, which separate hosts would not have. No restart was profiled, and none was timed on separate hosts.

| Tried, one quiet run each | The worst answer of each kill, with its restart |
| --- | --- |
| **As built** | 81, 90, 118 |
| A third loop in each gateway | 72, 78, 110 |
| That, with every node's compilers at nice 10 | 89, 111, 98 |

**The aim is missed.** The least for the kill is the 6 ms of the timeline above, and an answer's usual wait. A restarted replica [now compiles on two cores](restart-under-load.md). Touching the heap later was not tried.
