# Trying to break shared accounts, shedding and early answers

A model that wrote none of them tried these on real processes, on four crowded cores, with clients and a checker of its own. It found [one wrong answer](bug-shop-1-closed-buy-became-filled.md).
Each row is one run, with one order-management group.

| Tried | What held |
| --- | --- |
| 2,157 orders, cancels, amends and cancel-alls over HTTP, on two matching groups. Clients gave up early and sent copies. Leaders and the API were killed or paused nine times, and a mode changed | Each ID had one final answer, and one row in the record that agreed. The 125 answers of `cancelled` left no row. No order was open after a cancel's `not_open` |
| Lookups of those orders, with fees and rebates | Lots, value and fees were the sums of the ledger's 1,652 fills. 325 asked again from the record were the same |
| A frozen matching group | An order and a cancel-all stayed `pending` |
| `change-tick`, a change of mode, a broker's claim, a revocation | A retry got its first answer, or one that is not final |
| A forced admission that lost an overtaking cancel, and a refusal dated 4.5 s ahead | Both orders were `too_old` |
| A restore that lost a fill and two orders | Those were `too_old` and `undone`. The maker, later cancelled, showed no fill |
| 32 bad bodies, and IDs at both ends of time | Each got a refusal that names its cause |
| Two WebSocket traders flooding an order management that ran with `-Xint`, beside a light one | 97,000 of 121,000 requests were refused as `overloaded` or `not_open`. Each had one numbered answer and one row, 5,500 repeated refusals agreed, and no live order's cancel was refused. The light trader was never shed |
| About 185,000 early answers, without a failover | Each had the group and sequence of its `accepted` |

## Odd, but not wrong

- A lookup counts a busted fill and its fee. Orders do so everywhere, and the manual says so.
- An ID whose cancel came first is `cancelled` while it is remembered, and then `not_found`. Both say that it never traded.
- A replace that missed is `cancelled` with the reason `requested`.
- Just after `change-tick`, an API may still send an order to the old instrument, which refuses it.

## Replaced tests

These verdicts are from reading.

| Test | Verdict |
| --- | --- |
| `ApiPortTest`, other origins | Reversed for account calls, as the product now is. The back office must stay closed, preflight included |
| `RightsTest` | Still exact. Gateways gain `SubmitShared` too |
| `AssetsTest` | Stricter: a longer exact text, and a property of the lot that it names |
| `MarketHistoryTest.aFileOfAnEarlierRelease...` | As strict: both old versions must be emptied. The case that kept a file went with that behaviour |

## Not tried

- Several order-management groups, a promotion, wrong clocks, a full table of IDs, and a frozen ledger during a lookup.
- Shedding over FIX or for a broker. Shedding and early answers through a failover: the one run killed groups of one replica, and its client did not reconnect.
