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

## The answers

**Groups add up: four carried 4.3 times the mean of the same machines as four venues, going by the median wait, and 3.0 times going by a p99 of 0.5 s.
The aim of 3.2 times at a p99 of 50 ms is missed.** Four groups never had that p99, at any rate, and only one venue of one group had it for several seconds under load.
The limit of a group is its applying thread, and the tail is set by whichever machines' hosts withhold most.

## The method

54 virtual machines (AMD EPYC) of 4 cores, or 8 for load and recording, with TLS and default settings but for each group's own three ledgers. The least round trip was 2 to 3 ms, through a
software tunnel that uses the machines' cores. **The hosts withheld from 0 to 2.7 of a machine's 4 cores,** mostly for tens of seconds at a time. There were seven borrowings, of 216 core-hours in all, each on other machines.

The load is `testing/lab/spread` with `shifting` and 610 instruments, so that the hot one changes its group each second. The busiest matching group gets 31%. Each order-management group has 96 traders with a skew of 0.2, who send
every 3 ms; that delay counts as wait. Every record was checked and right, unless a run is marked. A ramp lasts 22 to 26 s, and overstates what would be held.

## The rate

Cells are millions of requests a second: the last second of a ramp in which a trade's wait was within the limit. Venues in one row ran at the same time. Each row is one run.

| Build, borrowing | Groups | p50 of 200 ms | p99 of 500 ms |
| --- | --- | --- | --- |
| 1eaa17e6 without the queue of stretches, third | 1 | 0.98, 0.52, 0.92, 0.75 | The same |
| | 4 | 3.4 | 2.4 |
| abf0dcf7, sixth | 1 | 1.00, 0.55, 0.90, 0.95 | 1.00, 0.55, 0.85, 0.90 |
| | 2 | 1.3, 1.9 | 1.3, 1.6 |
| | 4 | None: all of one group was on poor hosts, and the script ended the run, unchecked, after 90 s | |
| abf0dcf7, seventh | 4 | 4.0 | 2.8 |
| 0.6.0, sixth | 1 | 1.10, 0.85, 1.30 or more, 0.30 | The same |

**One group may be slower than 0.6.0's at the top:** three of the four venues went further on it. That is one round on drifting hosts, and was not followed up.
At 300,000/s, a trade's p50 / p99 were 36 / 82, 36 / 86, 41 / 164 and 161 / 884 ms, and on 0.6.0 a minute later 97 / 393, 64 / 370, 169 / 1,058 and 740 / 1,547.
The recorder may still have been checking the first run during the second, so that shows little.

## A machine is lost

Four groups at 2 million/s, on abf0dcf7. After 19 s the machine of an order-management leader was cut off silently, for good. Its successor led within about 0.3 s. All 50 million requests were accepted and right.
In the 20 steady seconds a trade took 35 ms at the median, 440 at p99 and 1.1 s at worst. Each second's p99 was 73 to 341 ms before and 85 to 697 after, so the loss hardly stands out from the hosts' noise.
An earlier try at 2.4 million/s, on worse hosts, hit a follower. It was right too, but 22 s behind at p99 before the cut.

## The profile and the roofline

At 500,000 requests a second for each group, from one profiled run each, before the changes below.

| | One group | Four |
| --- | --- | --- |
| Order management's applying, on a follower, without its polling | 0.87 us a request | 0.87 |
| Its log's entries a second | 2,100 | 4,400 |
| TCP segments into its leader, a second | 34,000 | 55,000 |
| Calls for revocations to that leader, a second | 10 | 38 |
| `Watch` messages to it | 530 | 1,800 |

0.87 us allows 1.15 million/s for a group on these machines, and 4.6 million for four. Offered more than that, each group applied 0.7 to 1.1 million, alone or as one of four.
What grows with the groups falls on the leader's loop, which has time left. So the streams between groups were not paced. With many more groups they may have to be.

An order takes about seven round trips, or 15 to 20 ms here, and the median at a low rate was 25 to 40. A p99 of 50 ms needs hosts that do not stop a core for tens of milliseconds.
With four groups, a trade depends on any of three times four leaders, and on their quickest followers.

One crowded machine showed only the fixed costs. At 40,000/s with one replica a group, the cluster took 1.7 cores with one group of each kind and 3.3 with two, half of it in the compilers. Four did not get through `verify` in time on 4 shared cores.

## What was changed

| Change | Gain by itself |
| --- | --- |
| The warm-up has second groups (1eaa17e6) | Order management's optimising compiler took 3.3 s of the first 10 under load, against 4.6, and 3.0 with one group. One run each. The rest remains because 13 s is too short on 4 cores |
| A query waits for the machine's rest, and the loop does not (797426e0) | The busy loops' samples that waited for the machine fell from 4.9% to 0.3%, in one profiled pair. On a poor host those calls had taken 13% of the leader's time. No gain in the waits could be seen |
| A leader gives way if its host withholds its time (813a1009) | **Not shown in turn.** Before it, a leader that was given 45% of its time kept the lead for a minute, beside a follower that was mostly given 70 to 95%, and the p99 reached 33 s at 600,000/s a group. In the runs in turn, no old leader of order management had such a host |

Those runs in turn had four groups at 2.4 million/s. With the last two changes, a trade's p50 / p99 were 81 / 7,213, 131 / 5,366 and 93 / 4,903 ms. Without them they were 73 / 3,185 and 132 / 4,497, and a third was not checked in time.

## What failed, and wrong guesses

- **Gateways that send their traders away from a poor host** were in those runs, and are the likely reason that they were worse. The group's other gateway was often as poor, and then had everybody. abf0dcf7 took that out.
- **The first runs measured one trader's limit.** With the usual skew and 64 traders a group, the busiest has 3.5 to 4% of all requests, and a connection carries about 42,000 a second. Four groups' p99 then
  rose from 2 million/s while the median stayed low. The runs of 0.1.0 had as few traders; whether they met the same limit is not known.
- **The very first run measured the load machine's tunnel,** at 114,000 segments a second with a tenth sent again. Hence the batches.
- **We guessed that the leader's limit on unapplied requests starves it on jittery hosts.** In two overloaded runs, unchecked, it was lifted to 1 MiB for 3 s at a time, with and without the gateways' shrinking window.
  The rate applied differed by less than from one second to the next, and the time from proposal to release went from about 40 ms to 90.

## What is left

- A gateway on a poor host holds up its traders for seconds. Each group probably needs more than two, and a trader a way to choose.
- For the first two or three seconds of a sudden full load, order management applied a quarter to a half of its rate, with one group too.
- Three ledgers on 4 cores used 2.8 to 3.7 of them, a third of that in sealing requests, which is also where they start cold. Their lag was not measured. By default every ledger takes every group.
