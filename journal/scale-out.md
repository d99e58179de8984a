# Scaling out: who reads what

## The problem

Several groups worked from the start, but every order-management group read every result and every receipt, and wrote
them all to its own log. Its work for results therefore did not shrink as groups were added.

## Results: three designs

| Design | For | Against |
| --- | --- | --- |
| Every group reads everything (6dc52e4) | Nothing to build, and the stream's own checksum covers it | Each group's share of the traffic is all of it |
| **The bus picks each group's results (e1db38b)** | The bus leader sends each result once or twice. A result still reaches the bus before funds are released | Results must name their groups, and a reader of a part cannot use the stream's checksum |
| Matching writes one more stream for each group (not built) | Ordinary streams, and no bus on the way back | Matching, the one stage that a busy instrument cannot spread, would write and send every result twice. Trades could be emitted for results that are not on the bus |

The first two were measured with one tape: 2,000,000 steady requests, 200 accounts, 600 instruments, one replica a group,
as many matching as order-management groups, and one bus group. The figures are TCP payload by `ss -ti`, as a mean over the
groups, from one run each with the record checked. The machine was overloaded, so no times were taken.

| Groups of each | Design | Bus to one group | Receipts to one group | Stored bytes a result |
| --- | --- | --- | --- | --- |
| 2 | Everything | 18.9 MB | 0.12 MB | 10.8 |
| 2 | Picked | 13.3 MB | 0.09 MB | 13.0 |
| 8 | Everything | 14.9 MB | 0.91 MB | 10.8 |
| 8 | Picked | 2.9 MB | 0.26 MB | 13.0 |

The whole of the results is 12.0 MB without the groups' names and 14.4 MB with them. With eight groups each reads a fifth
of what it did, for 2.2 more stored bytes a result. With two there is little gain. All four figures are above the
arithmetic (12.0, 7.4, 12.0 and 1.9 MB). Framing and links that are idle explain some of that. The rest is probably ranges
read again after they came ahead of their receipts, which this run did not count.

### How a group knows that nothing was left out

The first plan was a one-byte ordinal for each group. It would miss a loss of exactly 256 results, and an excerpt would
also have had to carry each result's ID, which trades need. The distance back to the group's previous result does both
jobs in the same one byte: the distances give the IDs, and their sum must reach the ID that the bus states for the last
one. A range that is wrongly sent as empty is caught by the group's next result, not at once.

Results name no group until matching hears from a group other than `oms-1`, so a cluster with one group stores what it did.

## Receipts

A shared stream of receipts had two more faults: a dead group held its trim, and a new group needed a place to start in
it. There is now one for each pair of groups. That took away what let a fill wait for its order's answer, namely the other
groups' receipts, which said how far matching had got. Waiting until the group's own receipts pass the fill's sequence
would hold a maker's fill for orders that have nothing to do with it. So a fill across groups says which sequence the
maker's group had last been given, and waits for exactly that.

## Gateways and ledgers

A gateway follows a group's reports only while it has one of its traders, so each group's traders get their own gateways.
At first each loop still read all of that group's reports; `reports.md` tells how followers came to pick them. A trades
stream can be given to one ledger: with two groups and two ledgers, `verify` found each trade once in its own ledger after
63 million requests.

## Adding a group

Instruments and accounts are placed through the logs. Addresses, and the bus group of each stream, are in the file, which
running processes watch for new groups only. Putting these in a log too would have needed a group that owns the cluster's
map, and that every process must reach before it can start. The price is that the operator copies the file, and that
nothing but a publisher's alarm catches a stream that was moved by hand while its nodes were stopped.

A new order-management group jumps to the end of each results stream by a log entry. The entry does nothing once the group
has sent an order to that matching group, so it can be repeated, or arrive late, without skipping anything.

On real processes, groups were added under 2,000 requests a second: all three kinds with 3 replicas and TLS, and matching
and order management with one replica on a Kafka broker. No request was refused and no trader was disconnected, the new
groups then traded with the old, and `verify` passed.

## On separate machines

[Another file](figures-from-the-manual.md#on-separate-machines) has the method and the later tables.

### First runs, at d32072d

One short run of each case, with nodes still warming up, and every gateway loop reading all reports from the leader.

| 300,000/s | Gateways | `election_timeout_ms` | To the bus: p50 | p99 | Bytes a request from the order-management leader |
| --- | --- | --- | --- | --- | --- |
| 200 connections | 4 | 1,000 | 20 ms | 42 ms | 217 |
| 40,000 | 10 | 1,000 | 51 ms | 524 ms | 432 |
| 40,000 | 20 | 100 | 2.7 s | 7.4 s | 680, and term 23 with no fault dealt |

The floor's p99 was 13.2 and 279 ms. On a ramp, the median passed 100 ms at 775,000, 1,400,000 and 2,625,000/s with 1, 2
and 4 groups; none of these was held. A zone lost at 100,000/s, with no delay between zones, gave 174 ms of silence, and the
lost gateway's traders waited 7 s. These runs led to picking reports by account, which cut the leader's bytes to 55.

### What stopped scaling next

**One stall made every gateway catch up alone.** At 300,000/s with 8 gateways (24 loops), a snapshot stalled a follower, and
its loops moved to other members. Each had a pass of its own over the reports until it had caught up, which took 59% of the
leader's thread and 78% of a follower's. So those were late too, the loops moved again, and the p50 of answers stayed near
2 s until the tape ended. Now feeds that stand in one block share it, and a pass just ahead of another slows down until they
are one (d163434). With 16 gateways the same snapshot then cost 3 s of waits up to 0.6 s, and the group recovered. Cheaper
snapshots (af4593b) removed that too. The run with the shared pass also had more gateways and spaced batches, so it does not
separate the three; `ReportSorterTest` shows the sharing.

**The leader's packets grew with the gateways.** Each loop sent it about 1,300 a second, 32,000 in all from 24 loops, and
400,000 connections need 72 loops. With batches spaced by the number of gateways it got 29,000 from 48 loops and 31,000 from 72.

**Heartbeats outweighed orders.** 400,000 idle connections with a heartbeat of 1 s sent each of 14 gateway machines 55,000
packets a second each way. The tunnel dropped some, and one load machine had not logged all its accounts on after 150 s. With 10 s, all were
connected in 34 s.

**Every eighth account chose the same gateway.** One multiplication does not mix the bit that chooses between two, so with
eight groups, one gateway of a pair was often idle (2b0cee6). And a gateway with few accounts had one loop even on its own
machine, 79% busy at 550,000/s (5117d89).

### Wrong guesses, and what was left

| Guess | Test | Result |
| --- | --- | --- |
| BBR's pacing adds to the waits | Cubic, at 100,000/s | p50 to the bus 10.3 ms against 10.6 |
| Compiling untaken branches slows the machines | The JVM's usual trap limits, at 1 million/s | The leader's thread took 77% against 79% |
| Excerpts that overtake their receipts are often read again | Bytes out of a bus leader over bytes in, where 4 is two followers, the groups and the record | 4.1 to 4.3 with two and four groups. So `Intake` still restarts on a refusal. Failovers were not counted |
| With eight groups, two leaders on one machine are the limit | Leaders handed apart, at 6.4 million/s | The p50 was 24 ms, but one group still fell 11 s behind |

Earlier builds gave, in single runs: 13.2 and 24.2 ms to the bus at 300,000/s (af4593b with the shared pass), against a floor
of 8.1 and 312 ms earlier that hour; 143 ms of silence with a zone lost; and 7 million/s on eight groups with a p50 of
37 ms and a p99 of 1.4 s (2b0cee6), which is better than the final run at that rate. All their records were right.

Two things are open. With eight groups a leader gets about 20,000 packets a second, against 12,000 with one, and carries
0.8 million requests where one group carries 1.3; pacing the streams between groups is the next thing to try. And a lost
gateway with 16,000 traders slowed everyone for 6 s, where at half the rate two lost gateways hardly moved the p50. It was
not profiled.

The figures came from a rougher form of `lab/spread`, which also printed each second's waits. The form in the repository
has run on one machine only.

## A lost group

`IsolationTest` runs two groups of each kind in the simulator, kills or freezes one whole group for 10 s, and requires that
the others keep accepting, matching and settling, and that everything reconciles afterwards. With a small budget and a
dead order-management group, the first refusal comes only when the results that it holds back near that budget.

# Do groups add up in 0.7.0?

## The questions

One machine cannot hold four groups of each kind at their peak: one of each fills half of its 32 cores, and all their logs share its disk. So separate machines must answer these.

1. **What rate do 1, 2 and 4 groups of each kind hold,** at a trade's p99 of 50 ms, with uneven traffic that shifts each second? The aim is 3.2 times one group's at four.
2. **What limits them:** the slowest machine, the busiest group's share, or work that grows with the number of groups?
3. **What does a machine that is lost at the peak cost?**
4. How does one group compare with 0.6.0's on such machines?

The smallest cluster that answers them has, for each set of groups, a machine for each of the nine replicas and the two gateways, one for three ledgers, and one for the load.
Two more record and check. The sets also run as separate venues, at the same time. That shows what the same machines carry when the groups share nothing.
