# Bus outages and snapshots of changes, on real processes

A model that wrote neither [the way round a late bus](bus-outage.md) nor [snapshots of changes](snapshots-of-changes.md) tested them on a crowded host, and found no wrong answer and no loss.
Three WebSocket traders sent up to 100 requests a second of every type, with fees and expiries. Snapshots were due every 4 KiB of log. Each case ran once.

After each step the traders' own books, kept from their reports alone, had to equal the venue's balances and open orders. Report numbers had to be unbroken, statements had to close at those balances,
the record had to have the answered requests, and `verify` had to pass. After a dead or flapping bus, every stream had to drain with no further order.

## What held

| With the bus killed or paused | Result |
| --- | --- |
| The leaders of matching and order management, each paused and then killed; one more kill just before the bus returned | Fills went on, and all drained |
| 25 pauses of the whole bus for 0.1 to 1.5 s, half of them with another replica | No difference |
| A forced admission of order management, and of matching, from a chain of files | Refused until the bus was started, and then right |
| A restore, with two groups of each kind | It named the results, and saved all 106 trades that traders had seen |
| The same without order management's folders, as from another host | It needed `--accept-data-loss`, and saved none of 83. See the leads |
| A promotion, once with two order-management groups | Balances and statements had every fill that traders had seen |
| A budget of 64 KiB | Orders were refused, and the venue reopened by itself |
| `statement`, `verify`, `bust`, `book --at` and `/v1/fills` | Each failed, or said that there was more |
| An upgrade from 0.6.0, with a pause of the bus after each replica of order management and matching | No difference. No file of changes appeared before the last node |

| Snapshots | Result |
| --- | --- |
| The last file of changes, or a middle one, is missing | The node replays its log from the files before it. A lone replica did so too |
| A bit is flipped in one | It recovers from a peer |
| Kills of two or three members, with up to seven files | No difference |
| A wiped member, while its peers are paused in turn | Rebuilt, and led |
| `snapshot` and then a kill; a backup and a lossless restore; an emptied keeper beside chains, and then a promotion | No difference |

With 10 accounts, order management took mostly whole snapshots, so a test of chains needs more. We used 20,000.

## The audit's time field

In a run that was cut short, `results_reach_the_bus` had differed in a time. The fault was not the product's. The audit takes each request's time from the reports that a second client replays at the close-out, and before that expects 0.
We judged one record twice. Before the close-out, the first result differed only by that 0. After it, all 11,397 were equal.

## A dead bus group now delays the others' trades

No promise breaks. The limits of promise 3 have said since 0.5.0 that a trade and the later ones wait for the bus group of its result. But that wait was a rare race, and is now the rule.
The held stream also fills its budget, so a whole order-management group goes cancel-only, where one matching group did.

| Way to avoid it | Cost |
| --- | --- |
| Read from matching only if one bus group carries both the results and the group's trades | Tried, in about ten lines. The old `IsolationTest` passes again, but `BusOutageTest`'s four cases with two bus groups fail: the other pairs' funds freeze, as in 0.6.0 |
| Also read from it while the trades' own bus group is out of sight | Not tried. Lateness may be noticed before the loss of sight, and one result that slips through holds the stream |
| Number a trade only when the bus has its result | Not tried. It would keep both, but needs new rules and a table of waiting trades |

## Leads

- With one replica to a host, no machine can elect a leader of order management, so a restore there never saves unpublished trades. It warns of "orders, transfers and revocations", and does not name trades.
- `force-admission` calls lost reports "logons or refusals". If both kinds lose their majorities in an outage, they could be fills.
- A result with no receipt, such as an expiry, could lie uncommitted on a silent member of order management while matching is forced. Before, the bus was a witness to it.
- A start deletes the files of changes beyond a missing one, so putting that file back afterwards does not help.
- Tickers and `/v1/trades` go stale in an outage with no sign.
- Not tried: lost unsynced writes, a stale or shortened file, a missing file once a lone replica's log is gone, a fetch that is long enough to span elections, Kafka, several bus groups on real processes, and a switchover in an outage.
