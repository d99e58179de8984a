# X1: a slow link stopped fills for seconds

Found by a model that tested 0.4.0.

**How it showed.** With matching's link to order management 50 ms slower than the way through the bus, fills stopped for 8.6 s
at a time. No test had given two links different lasting delays.

**Cause.** An excerpt of results is refused whole if its last result has no receipt yet. The leader then threw away what it had
read and read again, now up to the bus's new tail, whose last result had no receipt either. That ended only when the backlog
filled an excerpt's 16 KiB. The fix for [S7](bug-s7-results-refused-without-end.md) had made the retries cheaper, and kept them.

**Fix.** The leader keeps each excerpt as it was read, and proposes it once the receipt that it needs is ahead of it in the log
(`ReceiptGate`). The retry after a refusal, with its 5 s timer, is gone. The machine is unchanged, so this needs no new rules,
helps as soon as an upgraded node leads, and is the same on both buses.

| Option that lost | Why |
| --- | --- |
| The machine takes the part that has receipts | An excerpt has the stream's checksum only at its ends. It needs new rules, and the rest is still logged twice |
| The machine keeps early results | Another table in replicated state, with a capacity |
| Wait until the receipt is *applied* | Simpler, but a result and its receipt now share a commit, and every trade would pay for a second |
| Matching publishes results only once their receipts are confirmed | A round trip more, and one absent group would stop the results of all |

None of these was built. A proposed receipt can still be refused, if its sender was deposed. The results behind it are then refused
too, the gate forgets what was proposed, and they are read once more.

## A second cause, which the new runs found

A gateway left any member whose reports were 40 ms behind another's, and went back from the leader to a follower 2 s later. Each
move stops the reports for a round trip. So with round trips over 40 ms it moved for ever. Now it measures each member's round trip.
A member within 40 ms of the nearest may be late by its own, and a follower beyond that is not chosen. A frozen
follower on a fast network is left as soon as before. One that answers slowly gets up to 80 ms instead of 40.

| The longest wait for a fill, in the simulator | Delays add up to | Before | After |
| --- | --- | --- | --- |
| Matching to order management | 50 ms | 2,976 ms, of a run of 3 s | Under 100 ms |
| Gateways 100 ms from order management each way, but 30 ms from its leader | 200 ms | 439 ms | Under 250 ms |

## Tests

`SlowLinksTest` bounds every trade's wait by the delays on its way plus 50 ms. Both rows above were seen to fail, and `PlantedBug` has
X1 and each half of the gateway's rule. `testing/audit/slow-links` does the same with real processes.
With 100 ms from matching to order management, its worst fill took 6,147 ms on 0.4.0 with one group of each kind. With the fix and two groups
it took 123 ms on the built-in bus and 213 ms on Kafka, in one run each.

Three of the first failures were the test's own:

- With the usual random requests, trades waited 67 ms with no delay at all. Gateways slow an account whose requests do nothing. The test now sends only new orders.
- The simulated ledger commits only once its last commit is answered, which added its round trip. The test now times its reading.
- A round trip that jumps to over 0.4 s starts with a silence, which causes handovers as a cut would. In one seed of 100 a gateway's last move came 2 s
  later and cost one more round trip. Timing was moved from 1 s to 3 s after random delays begin, and [a review](replaced-tests.md) put it back.

**What is left.** A stream has 2 MiB under way, and results that wait for receipts count against that. So a delay also limits the
rate, as it does on any link: by arithmetic, to about 800,000 results a second at 100 ms. Nothing delays the links to Kafka's brokers.
