# Results go round a late bus

## The problem

Order management heard of fills and cancels only through the bus. So in an outage every cancelled order kept its row and its funds. A model measured 0.6.0 at 300,000 requests/s, which made 155,000 results/s:

| Outage | 30 s, killed | 30 s, frozen | 126 s, frozen |
| --- | --- | --- | --- |
| The bus has every result after | 8.4 s | 2.2 s | 5.0 s |
| Traders have every fill after | 36 s | 26 s | 87 s |
| Orders refused | 11,000 expired | 4 expired | 3.1 million `overloaded` |

About 9,000 orders really rested, but `open_orders` counted 16.6 million after 107 s, and the venue closed. The stream had used under 4% of the budget that the manual told operators to size.

## The decision

A result has one ID and one content wherever it is read. So while the bus is late, order management's leader subscribes to matching's leader too. The log entry is the same `Intake`, so no rules change, and replicas of 0.6.0 apply it.

| Option | Why not, or why |
| --- | --- |
| A larger table | An hour needs 560 million rows, and funds stay frozen |
| Always from matching, beside the receipts | Simplest, and saves a hop. But the brief has the bus as the results' way, and each result would leave matching's leader twice |
| Switch: drop one source, then start the other | A source that cannot serve costs the working one its place. A crossing of a gap on Kafka would start again at each try |
| **Both at once, and take the excerpt that follows** | No mode to get wrong. The loser of a race is dropped, or asked again from the new place |

- **The timer only adds a source.** The leader asks matching for its end every 0.1 s, and counts looks, so a pause of its own does not count. Nor does a full window.
  Receipts cannot tell it: an expiry has none, and most orders have no result.
- **The bus is still read,** and what is already there is passed over. That gives `Holdback` its word on both buses with no new message. It costs reading the backlog once, 20 bytes a result.
  The cursor stays behind that reading, or the bus would trim under it.
- **Going back** is dropping matching once the bus is within a look of it. Waiting for the bus to overtake would never end under load, since it is a hop behind.
- **A bus that fails to serve,** with a gap or other content, raises its alarm as before. But matching is read meanwhile, so a group now gets past a gap that matching can fill.

### Whom it may read

The bus's fence had kept out three kinds of wrong leader. Matching's leader now shows its epoch and lineage first, and they are checked against the fence of the receipts.

| A leader | Is refused by |
| --- | --- |
| From before a restore, which goes on with the same IDs if nothing was lost | Its generation |
| From before a forced admission | Its term |
| Elected by former members | Its lineage |
| Of 0.6.0, which shows nothing | That. The outage is then as it was, until matching is upgraded |

Our first plan checked only on arrival. But an excerpt can wait for its receipt. If matching then loses its majority, no witness has the result, a survivor is rightly admitted without it, and the survivor's receipts let the old excerpt in.
So the check is made again as each is proposed. `BusOutageTest` stages that.

### Results that traders have seen and the bus has not

| | What it does |
| --- | --- |
| A forced admission | It already compared a survivor of matching with what order management has received. That now is the only witness, and has a test |
| A restore | It missed a result that no order caused: an expiry in an outage left the backup "lacking nothing". It now names such results. It also saves the trades that only order management has, which it had only counted |
| The standby | Nothing new. A keeper follows the logs, and its copy of order management waits for its copy of matching, not for the bus. Its ledger has the trades |
| The record | Nothing new. Unpublished trades are rows that the ledgers lack, so the [cutoff](history-cutoffs.md) ends before them |
| Reports | They flow at their usual pace. Before, the refill wrote a whole outage's at up to four times that |

## What it costs

- **With several bus groups, one dead group now holds up more trades.** A trades stream is in the order of settlement, and a trade waits for its result. So one fill in a matching group whose bus is dead stops the publishing of that
  order-management group's later trades. Before, that fill was not settled, and the others passed. Reading from matching only when nothing else can be held up would have left those traders frozen, and closed their group after 107 s.
  We chose the traders over the consumers. `IsolationTest` found this, and we had not foreseen it.
- Trades now wait on order management's disks, within the same budget.
- One more set of links from each order-management leader to each matching group, with about 20 questions a second.

## What it gains

One run on a crowded 32-core machine, at 100,000 requests/s over 1,000 connections. The bus was killed for 30 s, and matching's leader halfway. Waits are p50 / p99 / worst, in ms. Nothing was refused, and `verify` passed.

| | Answers | Fills, as traders saw them | Open orders |
| --- | --- | --- | --- |
| Before | 9 / 51 / 81 | 5 / 28 / 53 | 7,704 |
| The outage's first 5 s | 8 / 26 / 53 | 5 / 373 / 410 | 7,618 |
| Matching's leader killed | 8 / 55 / 91 | 4 / 74 / 140 | 7,571 |
| Its last 5 s | 8 / 32 / 50 | 4 / 18 / 40 | 7,651 |
| While the bus starts | 10 / 58 / 102 | 5 / 30 / 69 | 7,572 |

The bus had a leader 6.5 s after its processes were started, every result after 7.8 s, and the ledgers every trade after 8.2 s. A waiting result took 20 bytes, and a trade 34.

At 300,000 requests/s, one run on a machine of its own, whose host withheld 59 core-seconds in 207 s. The bus was killed for 30 s and then for 100 s. The rate held throughout, and `verify` passed.

| | Answers | Fills |
| --- | --- | --- |
| Before the 100 s | 19 / 33 / 46 | 9 / 20 / 30 |
| Its first sixth, with the switch | 15 / 28 / 64 | 7 / 224 / 360 |
| Matching's leader killed | 14 / 30 / 68 | 7 / 18 / 64 |
| Its last sixth | 12 / 22 / 37 | 6 / 13 / 22 |
| The worst interval of the refill, after 30 s | 19 / 46 / 62 | 9 / 28 / 43 |
| The same after 100 s | 20 / 54 / 77 | 10 / 34 / 57 |

The bus was level 4.0 s after it was started, and 5.1 s after the longer outage, when 15.7 million results waited in 305 MB. The ledgers then needed about 12 s.
At that rate no outage of over 100 s was run, so none passed the 107 s at which 0.6.0 closed. The evidence beyond that is that open orders stay level.

**Ten minutes ran once, at only 10,000 requests/s:** `kestrel drill fills-without-bus --scale 20 --rate 10000`, on four cores of a host whose load average was 110 to 190, with 389 s withheld. Matching's leader was killed halfway.
Order management settled 3.4 million results without the bus, no order was refused, and the record of 6.2 million requests was right. The bus was level 7.3 s after its start. But one result waited 3.2 s and the answers' p99 was 6 s.
The logs show threads that stalled for seconds on 0 to 5% of a core, and gateways that sent traders away for lack of one. So this shows the length, and neither the rate nor the waits. 0.6.0's table would not have filled at this rate either.
The drill's tape had let the book grow, which would have filled that table in ten minutes at the peak whatever the bus did. It is now the steady one.

## What the existing tests found

- **`status` called results published that only order management had.** With no word from the sender, it took the furthest receiver. `TraceTest` showed it, and `verify` waits on the same figure.
- **A new group's cursor stayed at a gap on Kafka.** The cursor now waits for the reading of the bus, and that reading did not know that the log had passed over the gap. It now starts again from there.

## A dead connection to the next leader

Seed 2529 kept results waiting for over a second. Order management's link for results had a connection to one member of matching that was open, but carried nothing. That member was then elected. The orders went to it at once, over their own
connection, but this link would have noticed only after 3 s of silence. We first suspected a queued excerpt of the old leader.

The first fix dialled anew, once, when the receipts' fence showed a later term than the link had heard of. Seed 3747 spent that one try in a partition, and it did nothing for a dead connection to a leader that stays.
So this link now gives a connection 0.4 s while it has no leader in sight. Other links keep their 3 s, since theirs carry calls that a redial would lose, and may run between distant sites.

**outage-1.** For a while it did so only when the bus was known to be late. But only this link can learn that, so a connection that died first still kept fills waiting for 3 s. The condition was there because two tests had failed without it:

- `SlowLinksTest` met a needless handover. That was a real bug: a frame put off the next probe, so a distant leader fell silent a round trip after each spell of traffic. A leader is now probed even while it is heard.
- `SharesTest` then had a request refused as `overloaded` that it expected to be held back. We suspected that it had been shed wrongly, and it had not. Full disks refuse everything until the room for refusals is used up, and only then hold requests back.
  The test gave a greedy trader 17 s to use that room, which takes about 22,800 refusals. But gateways slow a trader to 1,000 refusals a second after its first 5,000, which makes 17.8 s. It had been quicker only by luck, when large rounds ran up a debt of which all beyond 2 s is forgiven.
  Replayed at 226918ea, the bystander's order came at 18.22 s and the room ran out at 18.48 s. On later code it ran out at 10.97 s. The test now waits for the leader to say so.

The condition is gone. `BusOutageTest` silences the connection and then freezes the bus.

**Left (outage-2).** Seed 2298 of one build kept results waiting for 1.4 s after an election. A new leader dials matching afresh, and that connection went silent before its first answer. A new link allows ten more probes, which are meant for
a process that has just started. Dropping them would never let a member connect that is over 0.4 s away. They should end once any member has answered. That is not built yet, and it has no test.
