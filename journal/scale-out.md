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

A gateway follows a group's reports only while it has one of its traders. So the remedy is in who connects where, and needs
no change in the gateway: each group's traders get their own gateways. What remains is that each loop of those gateways
reads all of that one group's reports. A trades stream can be given to one ledger.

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

At d32072d, with one node on each 4-core virtual machine, a 2 ms least round trip and one short run of each case.
`docs/scaling.md` has the method and the tables.

| Question | Goal | Measured |
| --- | --- | --- |
| p99 to the bus at 300,000/s over 40,000 connections | 1.25 x the floor, whose two runs gave 13.2 and 279 ms | 524 ms; 42 ms over 200 connections |
| Rate with 1, 2 and 4 groups of each kind, on a ramp | 3.2 x at 4 | 775,000, 1,400,000 and 2,625,000/s: 3.4 x, or 2.8 x with a threshold of 200 ms in place of 100 |
| A zone of five replicas lost, at 100,000/s | Nothing lost; silence of 160 ms | Nothing lost; 174 ms |

**The fan-out that remains is from order management to the gateways.** At 300,000/s its leader sent 65 MB/s with 4
gateways, 130 with 10 and 204 with 20, while the matching and bus leaders sent 7 to 9. With 20 gateways and the default
election timeout the group reached term 23 and fell seconds behind. The next run halved the gateways and raised the timeout
to 1,000 ms, and had no election; it does not show which change mattered. Many connections need many gateways, and every
loop of each reads all the reports. Sending a loop only its own accounts' reports, as the bus does with results, is the
next design to try. That it would also mend the p99 is a guess: the gateways used 2.1 to 2.8 of their 4 cores, and the
generators' own p99 lag was 17 ms on the timed share and up to 211 ms on others.

On the ramps, order management was again the busiest group, at 85 to 135 MB/s from each leader. No profile was taken, so
whether its thread, its network or the gateways set the limit is not known.

**A silently lost gateway costs its traders about 7 s**, although all three groups had new leaders and the bus was
moving again after 174 ms.

Two more runs were discarded because `--start-at` passed before the shares were ready. Allow 30 s for 40,000 accounts,
and over a second for each million rows of tape.

Not measured: 8 groups, a rate held for minutes, 6,000 instruments with 400,000 connections, and a zone lost at peak or with
delay between zones.

## A lost group

`IsolationTest` runs two groups of each kind in the simulator, kills or freezes one whole group for 10 s, and requires that
the others keep accepting, matching and settling, and that everything reconciles afterwards. With a small budget and a
dead order-management group, the first refusal comes only when the results that it holds back near that budget.
