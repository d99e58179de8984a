# The time that the tests take

**Problem.** `./kestrel test` took 44 minutes on 32 cores, mostly in a queue. Maven finished Kafka's tests before it
began the command's, ran those three at a time, and skipped them after a failure. The aim is 15 minutes, which is 480
core-minutes, with no test dropped or loosened.

The figures here are single runs on four cores of a busy machine, with `-XX:ActiveProcessorCount=32` so that nodes chose
what they choose on 32. Whole runs are at the end.

## What a cluster costs

The tests start well over a hundred clusters, so a shorter queue alone could not be enough. These are the processor
seconds of 14 nodes, from `up` until they had been idle for 16 s:

| Nodes | Seconds |
| --- | --- |
| As before | 113 |
| With the class archive, as are all below | 102 |
| No warm-up | 69 and 97 |
| No warm-up, and compile thresholds 10 to 20 times as high | 59 |
| **The quick compiler only** | 59 |
| The quick compiler only, and no warm-up | 39 |

Touching fresh heaps took 13 of the 97 and 11 of the chosen 59, and little in other runs. It is off in the tests too;
that was not measured by itself.

**Wrong guesses.** The class archive was expected to be the main gain, and gave a tenth. Then the warm-up was blamed, and
a switch for it was tried. The optimising compiler costs more: it took 22 s on an idle cluster that had no warm-up.
The earlier estimate of 48 s a cluster came from three cores, where nodes already use only the quick compiler.

**Choice.** The warm-up stays, since it is Kestrel's own code, running beside a live node. The optimising compiler goes,
as it does on any host with over three nodes a core; ten clusters on 32 cores are such a host. The price is that a fault
which needs that compiler's code has fewer places to show. So `LoadTest` and `OrderPathTest` keep production's flags, and
every test's own process, the simulator included, keeps both compilers. `JDK_JAVA_OPTIONS` could not carry the flags:
it loses to the command line, and prints a note on every command's standard error. Hence `KESTREL_NODE_FLAGS`.

A command (`balances`) took 1.07 processor seconds, 0.92 with the launcher's flags, and 0.70 with the archive as well.

## What followed the number of cores

| Value | On 32 cores | Now |
| --- | --- | --- |
| `RandomSeedsTest`'s seeds | 2,048 | 2,048 on any machine; 300 with `--quick` |
| Election timeout of nine replicas | 75 ms | The same. Two cores still get 1,000 ms |
| Warm-up, gateways and their loops, heaps, scheduling hints | Chosen by `Host` | The same |

Nothing is pinned, so every process still sees the whole machine. Three cores for each cluster would have changed all of
these, or, with the count overridden, made 14 starting nodes queue beside idle cores. Instead each job has a session of
its own. Where Linux shares time by session, the simulator's 32 threads then weigh as much as one node. Six jobs of
cluster tests passed with the 32-core settings on four cores, beside 32 threads of planted bugs.

## The runner

- **Surefire, with one module that scans the rest,** was considered and not built. It has forks and an order by time. But it
  deals out whole classes, so each long class needs splitting by hand, again and again. It knows nothing of nodes, which
  outlive a fork, so it can neither dump their threads nor end them. It has one pool for light and heavy tests.
- **JUnit's parallel mode in one process** shares the compiled code, but one crash or hang takes all tests with it, and the
  tests' clients would share collection pauses.
- **Chosen:** JUnit's launcher finds and runs the tests, and `testing/suite` gives the processes to two thread pools,
  longest first. Light modules keep one process each, as under Maven. They, the lint and 300 seeds took 16 core-minutes
  (without the ledger's tests and the planted bugs).

The tests that must run are found among the compiled classes at each run, so no list is kept by hand. `RunnerTest` shows a
failure, a test that exits its process, and a hang.

## Tests that were flaky by construction

None of these was seen to fail here; a model found them by reading.

- Three allocators and four closed ephemeral ports became `PortBlock`, which holds a socket for as long as a block is taken.
- `MaintenanceTest` and `RepairTest` asked who leads after a command had ended, and any election in between failed them.
  They now read who won which term from the logs. In `RepairTest` the forced node must win the first.
- `OrderGarbageTest` is unchanged: since [Z3](bug-z3-garbage-test-fails-now-and-then.md), the worst of 108 runs took half its limit.

## Whole runs on 32 cores

| Cluster tests at once | Beside it | Outcome |
| --- | --- | --- |
| 10 | Other work on 3 to 7 cores | 19 min 46 s, of which the last 4 minutes were one hung test. Six failures, each with a cause of its own |
| 10 | Other work on about one core | Stopped after 11 minutes, at about 85 of 222 jobs, with five failures |
| 6 | Nothing | 18 min 23 s from a fresh clone of fa773afc, with the build. All 1,842 passed. `--quick` then took 3 min 5 s |

Ten was too many. With about 200 runnable threads, groups held elections a tenth of a second apart, and one node took over 20 s to start, which failed a restore.
The default is now six. That run did find things:

- `handover` failed twice because the lead had come back to the old leader before the command looked. It now asks again. No test stages that on purpose.
- A killed ledger's last commit came through the pooler between two of a test's queries.
- A FIX connection got no answer for 60 s. Its SequenceReset had made QuickFIX/J count to 2^31 on the loop, which is fixed.

The aim of 15 minutes is missed, and there has been one clean run. The processors were full with six too, so the rest must come from cheaper clusters.

## What each job costs

The runner now samples each job's processes once a second, nodes included. This is one whole run at 5a9d077f, on 32 cores that other work shared, which took 51 minutes.

| Jobs | Seconds in their slots | Processor seconds |
| --- | --- | --- |
| 374 of clusters and brokers | 17,779 | 44,126 |
| The simulator | 2,302 | 8,695 |
| The other 25, with a lint that stopped early | | 2,266 |

**A wrong guess.** A review had put the time down to a queue for six slots, and expected 20 to 24 minutes from scheduling by cost. But 55,000 processor seconds are 29 minutes of 32 cores, and 0.6.0's
slightly smaller suite took 32 on a quiet machine. Crowding inflates processor time, by an amount that was not measured, so 29 is not an exact floor. Still, a better order can gain only a few minutes, and it was not built.
Twenty minutes needs clusters that cost less, or a second machine. The dearest jobs are the upgrades, at 500 to 1,200 processor seconds each, in part because they build old releases. `times.tsv` has that run's figures.
