# Surviving the loss of a site

A lost site meant the last backup, and settling the rest by hand. The aim was a distant copy that is always consistent across groups, a promotion that loses under a second, and a planned move that loses nothing.
The options were weighed by a model reading the code. Only the chosen ones were built.

## The standby

| Option | Verdict |
| --- | --- |
| Far members that vote | Either commits cross the distance, or the far minority is at a different moment in each group |
| A far replica for each group, which tell each other their positions | The first design. It scales like the primary, but trims must wait too, and it needs a protocol among them and changes to the replica's own applying |
| Only store snapshots and logs | Cheapest, but a short replay needs a whole snapshot over the long link every minute |
| **One process that applies every group** | Chosen. A wait is a comparison of two numbers, and the replicas only gain a request for their committed log. The price is one thread, and one host's memory |

An entry waits until its sender's copy has written what it takes. The keeper stores output by its own rule, so a trim waits for nothing. `testing/models/standby.pml` shows that the waits cannot deadlock, and that
snapshots of different moments grow into a cut and stay one. So seeding needs no pause at the primary, as a backup does. Waiting for moments of rest instead deadlocks in the model.

It reads from leaders and not followers, because a leader must know how far the standby is to confirm a withdrawal. That wait is in the leader and not in the command, so it also holds for the HTTP API and for Java programs.
The bus is not followed. Its streams derive from the others', and `oms-1` has its consumers.

## Promotion

A cut has messages between the groups, and a restore expects none. Delivering them under the next IDs would be wrong: with two matching groups, the lost site may have numbered the same trades in another order.

| Option | Verdict |
| --- | --- |
| Restore, and then feed them through the inlets | Changes inlets, `resume` and statements, for a path that almost never runs |
| **Deliver them inside the command, under a generation of their own, and restore the outcome** | Chosen. No machine changed. To a statement these trades look like the last of the old period, and the opening has nothing to make up |

Matching is halted by a directive that the command makes up, and whose receipt it drops. Only a `resume` that was itself on its way could reopen the books. Its fills would have new IDs.

The far ledger is written from the keeper's own output, since reading it all from the primary's ledgers would load them and leave a gap at the end.

## Switchover

It changes members, since even a lossless restore drops unread reports. The file first names the new site, so the new nodes know only each other. They find a group that has not moved through its first new member, which is why every group gets one before any moves.
The old ledgers stop before the keeper does ([at first, before anything else](bug-1.19-switchover-held-the-trim.md)). Otherwise they would let the record be trimmed between the keeper's end and the new ledger's start.

## Measurements

`testing/audit/two-sites` puts 60 ms between the sites. Its lag is the leader's metric, so it includes the way there and back. Each row is one run.

| Requests a second | Machine | Lag p50, p99 | Switchover |
| --- | --- | --- | --- |
| 10,000 | 8 shared cores, no optimising compiler | 96, 168 ms | Did not finish: [lifelines kept closing](bug-answer-closed-a-distant-lifeline.md) |
| 3,000 | The same, after that fix | 95, 125 ms | 50 s. Nothing lost or doubled of 240,000; longest answer 0.96 s, longest trade 1.14 s |
| 300,000 | 32 idle cores; the host withheld 12.6 s of the first run and 4.0 s of the second | 100, 145 ms | **Did not finish** before the second run was stopped at 160 s, its set-up included. When the 70 s of load ended, 432 requests were unanswered |

The first of those two runs ended in a disaster. It lost the last 17 ms by matching's clock, traded 24 s after the command, and passed `verify`.

`kestrel bench --connections 200 --warm-up 10 --seconds 8 --fault none` gave a trade's p99 of 10.1 and 9.5 ms, and by turns with `--standby` 10.1 and 10.6. The host withheld 1.8, 0.3, 0.9 and 0.4 s.
The keeper shared the machine and its disk, with no delay. Two pairs cannot show whether it costs under 5%.

### After the switchover's fix

[The load outran the copying](bug-switchover-outrun-by-the-load.md). These runs are at 300,000 a second and 60 ms, on 32 cores, with that fixed but before the traders were moved sooner. Three runs of each were planned.

| Event | Core-seconds withheld | Lag p50, p99 | Result |
| --- | --- | --- | --- |
| Disaster | 89 | 102, 163 ms | 22 ms lost; trading after 25 s; `verify` passed |
| Switchover, with 100 s of load | 200 | 119, **859 ms** | Two new members in every group after 53 s, new leaders at 60 s, old members gone at 95 s, done at 143 s. The load ended at about 85 s |

**That switchover failed the audit**, because a new member found its leader more than five times. The delay line was up to 338 ms late, against an election timeout of 75 ms, which may be why.
The audit stopped there, so **the record was not checked** for losses. It now checks the record first. The last answers came over 20 s after the load had ended, against a target of 3 s.
At 2,000 a second on 4 shared cores, the same code lost and doubled none of 140,000, and the longest answer took 2.6 s. That load ended at about the time of the crossing. `SitesTest` checks a load that lasts throughout, with no delay.

`two-sites cost` gives an answer's p50 and p99 in ms, over 10 s of each state in turn:

| Core-seconds withheld | Running | Frozen | Absent | Reseeding | Absent again |
| --- | --- | --- | --- | --- | --- |
| 108 | 8.6, 21 | 7.4, 16 | 6.8, 111 | 16.6, 29 | 11.3, 32 |
| 137 | 10.0, 24 | 9.0, 39 | 16.3, 31 | 16.8, 31 | 12.8, 29 |

The noise is far above the target of 5%, which is therefore neither shown nor refuted.

One more switchover, at 10,000 a second on 3 cores of a host whose load average was near 190, was stopped unfinished. Its load had ended before any group crossed, so it shows nothing.

## Left to do

- Run `two-sites` three times for each event on a quiet host: `switchover --seconds 100`, `disaster --seconds 25` and `cost --seconds 70`.
- The keeper fetches a snapshot at 1 MiB for each round trip.
- Kafka, and ledgers that are placed on streams, are refused beside a standby.
- The keeper does not run in the simulator. Its cut is tested on one real run's logs, each cut short at random.
- No test runs a whole move on separate hosts or on PostgreSQL.
- Only the first far ledger is filled. With years of record, the others take long to copy it after the first move, and the trim waits meanwhile.
- A thread for each group in the keeper would lift its limit. Checkpoints would then need a barrier.
- No command exports the lost rows from the old site's ledgers.
