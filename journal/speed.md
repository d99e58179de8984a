# Speed of the whole path

## The problem

The [baseline](baseline.md) was right and slow: over 100 ms to a trade at the median, against a floor of 6 ms. All figures
here are from a 32-core virtual machine whose host had other tenants, at 300,000 requests/s unless stated.

## What we found

We timed every loop turn, sync and worker job, and profiled with kernel stacks.

- **The traders' sockets cost more than everything else.** Two thirds of a gateway loop is `send` and `recv`, at 10 to 19 us
  a send with 40,000 connections. The generator pays the same, on the same machine.
- **The first touch of memory stalls this machine for about 10 ms a huge page.** Every loop showed one such stall a second
  on a fresh machine, even an idle gateway. They shrank once memory had been used before.
- **The state machines run several times slower in the cluster than alone**: about 1.1 us an order in order management
  and 0.8 in matching, against 0.5 and 0.25. Batches are small and caches cold. We did not separate the two.
- **Half of a first failover was the JVM** loading classes and linking lambdas: about 70 of 146 ms in a class-load log.

## Options tried

| Option | Result | Kept |
| --- | --- | --- |
| Direct, synchronous log writes (5f406cc) | A 3 KB sync with nine writers: 320 us against 490 | Yes |
| Three loops a gateway that rest 0.3 ms between polls, onward links written first, pages touched ahead (6dc52e4) | Landed together, so not separated; see the table below | Yes |
| A simulated failover when a replica starts (0c78cc7) | Kill to first publish on an idle cluster: 70 ms against 146, one run each on a busy machine. Costs seconds of a core | Yes |
| A leader that skips its own syncs while every follower answers (4918aa0) | Trade p99, 200 connections: 30, 26, 23 ms against 46, 31, 27. Log alone, p99: 5.9, 4.5, 5.6 against 3.7, 3.8, 4.3 | No |
| Replicas that spin for 1 ms before they sleep (d4b05a4) | Log alone, p50: 0.64 ms against 0.88. Trade p99, 40,000 connections: 124 ms against 75, one run each | No |
| Pinning replica loops to cores | Trade p99, 200 connections: 28 ms against 37, one run each | No |

Skipping the leader's syncs is the close call. Its median was a sixth lower on the whole path, but the ranges overlap, and
the eager runs happened to lose more time to the host. It helps only where nodes share a disk, and it makes every commit
wait for the slower follower, so we kept the schedule that syncs everywhere.

## Against the baseline

`./kestrel bench --seconds 20`, with three leader kills, in turn:

| ms | e7cf38a | f200602 |
| --- | --- | --- |
| Trade, p50 | 120, 124, 139 | 26, 91, 36 |
| Trade, p99 | 344, 271, 303 | 267, 682, 316 |
| Longest silence | 151, 131, 122 | 106, 243, 122 |
| Cluster's cores | 9.4 | 15.5 |

The median fell, and the p99 with kills did not. The newer runs use most of the machine, so after a failover the
generator itself runs 140 to 250 ms late.

## Wrong guesses

- We expected syncs to dominate. Five of them are about 5 ms of the 25.
- We expected more gateway loops to help by themselves. Twelve unpaced loops were worse than eight (p99 501 ms against 70),
  probably because their many small batches filled the order-management leader.
- Touching the whole heap at start-up made one run worse. It seems to have used up the pages that the machine had already
  backed, so only the first 384 MB are touched now.

## What came next

[The five commits](commit-path.md), [connections](connections.md), [reports](reports.md), [order management](order-management.md),
[the books](order-book.md) and [snapshots](snapshots.md) each have their own page. Applying entries on a second thread was
not built: at the top rate, sockets are only about a sixth of the order-management leader's time.
