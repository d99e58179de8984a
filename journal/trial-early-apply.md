# Trying to break applying while syncing

A model that did not write [it](early-apply.md) read the code, and then tried it on real processes, on four cores of a crowded host. It found no wrong answer and no loss.
No time here measures speed.

## The method

Binary, WebSocket, FIX and Java traders recorded all that they sent and got, and a checker replayed that on a matcher of its own. Beside them ran stops with expiries, two shared accounts over HTTP,
deposits, withdrawals, new accounts, listings, queries and a book subscription. Half of the HTTP callers never retried.

| What a client got | Had to equal |
| --- | --- |
| A list of open orders | What its own reports say, as of that list's `last_report` |
| A balance | The sum of its fills or transfers, at a moment between the question and the answer |
| An early `accepted`, a 200 or a lookup | The numbered reports |
| A public trade, and the final book | The bus's results, and the checker's book |
| A restored backup's balances | The original trades, through the backup's ID |

The checker caught all six leaks that were planted in a record. No leak was planted in the product.

Packets were dropped in a network namespace of the test's own. A leader was cut off from its peers alone, so it went on taking orders and queries: both ways, either way, or with a pause as well.
Or its followers were paused, or a follower lost both peers. Meanwhile a snapshot, a backup or a listing was mostly under way.
The member that had undone entries was then made to lead, or was needed for the majority, or was first killed and restarted from its files.

## What held

| Run | Checked requests | Undos | Elections |
| --- | --- | --- | --- |
| Snapshots due every 32 KiB, and a restore | 91,243 | 15 | 22 |
| Beside 15,000 more requests a second | 50,169 | 15 | 23 |
| Five replicas | 33,381 | 9 | 15 |
| An upgrade from 0.6.0, a node at a time, with cuts between the nodes | 111,831 | 3 | 19 |
| The same beside 8,000 more a second | 88,912 | 5 | 20 |
| Floods over FIX and WebSocket, with order management's machine interpreted | 762,443 | 3 | 4 |
| The same with all of order management interpreted. It stalled too often to shed | 100,202 | 2 | 6 |

Nothing was undone before the seventh rules started. An undo took at most 225 ms. No node diverged, and each replica had the same streams. All 179,635 early answers were true.
Gateways may read reports from the leader by default, and every trader had each report once and in order. We did not check which member a gateway was reading.
Four backups that were asked for around an undo passed `check-backup`, and the one that was restored had the right balances.
In the first flood about 710,000 requests were refused as `overloaded` or `not_open`. Each had one answer, none took effect, and no open order's cancel was refused.

## Light traders were shed too

In that flood, traders at 20 requests a second had 3,651 orders shed, although [the manual](../docs/trading/overload.md) says that one within its share never is. It ran once, with no control, on a leader that got
under a tenth of the processor time that it wanted. Both causes are from reading.

- `Submitter` gives one ordinary turn of 256 bytes for each shed turn of 16 KiB. While refusals alone are too many, all ordinary turns together get a 65th of the bytes. One trader's backlog grew for 25 s.
- `Lag` counts a failover within an overload as time behind, and asks for only four turns. That trader had 109, 254 and 110 orders shed just after three of the four elections.

## Odd, but as documented

- A FIX firm sent 100 orders as order management lost its majority, and 100 more 1.1 s later. Those expired at once, with deadlines of 1 s. We take it that they counted from the start of the pile.
- Other orders expired up to 0.3 s early just after a node had started, and up to 2 s early beside an interpreted leader. None entered late.
- With all of order management interpreted, output once came 8 s after an election.

## Not tried

- The full rate, where most stretches run on the worker, and an undo of a long command that has paused.
- Several groups of a kind, Kafka, a standby site, brokers, guests' streams, lost unsynced writes, and a forced admission of a member that holds staged entries.
