# Drills: how faults are dealt to real processes

## The problem

The simulator covers interleavings, but not sockets, file systems, JVM start-up or memory. Drills had to reach named
situations on real processes, with no fault injection in production code, and mostly without root.

## Decisions

**Network faults: a relay, reached through name resolution.** Three options were weighed; only the last was built.

| Option | Why not, or why |
| --- | --- |
| Network namespaces | Needs root, and a way to start a node inside one |
| A relay, with a different cluster file for each node | Nodes tell each other their own addresses (`Hello`, `Leadership`), so they would go round it |
| A relay, with one file in which every host is `localhost`, and a hosts file for each JVM | Every announced address still leads to the relay, and the relay knows both ends of a connection |

The relay can also ration bytes, which proved more useful than cutting. A small refill is over too soon for a kill to be
aimed at it; with rationing, "mid-refill" and "partway through one order" are certain.

**Tapes end with the script.** Fixed times suit one machine only. A drill waits on conditions under a long tape, which is
cut two seconds after the drill ends.

**The woken leader is partly played by the drill.** The real leader's held writes do reach the bus and are refused (199 in
one run). After the bus has failed over there is no connection left to hold, and the leader steps down before it makes a
new one. Waiting for a refusal that never comes would prove nothing, so the drill sends that leader's queue itself.

## What was run

All runs were on one shared 32-core machine at a load average of 60 to 230, with `--untimed`. So they show that the
promises held; their times are upper bounds, and the time limits have not been enforced on a quiet machine.

Every drill but `soak` passed on every target with 3 and with 5 nodes, at 10,000 to 30,000 requests a second and a
scale of 0.2 to 1, with the election timeouts of a small machine (400 to 1,000 ms). Some runs used only the
JVM's quick compiler, to spare the machine. `soak` ran on 3 nodes.

| Run, 3 nodes | Figures |
| --- | --- |
| `bus-outage`, 300,000/s | 2,739,834 results queued in 26.0 s. The bus had a leader 4.6 s after its start, and the backlog 1.94 s after that. The matching leader grew from 240 to 742 MiB, with 8.8 million orders open at the end |
| `refill-from-peer`, 300,000/s | 2,718,188 results queued in 39.3 s, 26 segments damaged or deleted, 72 blocks fetched from peers, refilled in 2.15 s. Peak memory 1,133 MiB |
| `soak`, 10,000/s for 30 minutes | Peak MB a node in each third: bus 34.2, 34.2, 34.3; matching 34.8, 35.1, 34.8; order management 53.9, 55.8, 56.2. No election. Peak memory 364 MiB. 21 million requests checked |
| `flood`, 10 million requests | Due at 188 times the 530,000 a second that were served. No refusal, election or lost connection. Peak memory 1,065 MiB |
| `choke`, 30,000/s | 1,711 a second served. At most 147,649 orders waited in the cluster, of 848,670 unserved. No election. Peak memory 450 MiB |
| `budget` on the bus | The stream stopped at 90% of its budget, after 25,473 `cancel_only` refusals; 105,511 were `overloaded` |
| `woken-leader` | 50,098 results queued and refilled; 199 late writes refused by term |
| `sweep` on matching | Killed with about 56,127 of 200,000 results on the bus |

Two things are not settled:

- In the two runs at 300,000/s the answers' p99 during the outage was 6.0 s and 39.7 s, against a limit of 1 s. In the
  second the load generator itself was starved and sent far too slowly. After both refills, 1 to 3 million requests were
  unanswered for a while, as order management worked through the results.
- A leader that is heard but hears nobody is replaced only after three election timeouts, when it steps down: 2.0 s of
  silence with a timeout of 400 ms, against 0.8 s when it is not heard.

## Bugs

The drills found none in the cluster; the simulator had been run first. They found three in themselves:

| Symptom | Cause | Fix |
| --- | --- | --- |
| An outage of matching waited for ever for 90,000 orders | It counted from the last order written. Order management rightly stops at 100,000 after the last one *received*, and 10,000 were already waiting | Count from the published ID |
| Only one segment was damaged on one of four followers | A small backlog of trades was split four ways | A least backlog for each follower |
| "300,000 a second were accepted" in a run that had fallen far behind | It counted the requests that fell due | Report both |
