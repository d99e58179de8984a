# The API left entries out, or stalled, beside one fault (doors-1, doors-2, doors-4, doors-7)

**Found by** a model that tested the clients and connectors.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| doors-1 | While matching could not reach the taker's group, the maker's `/v1/fills` lacked a reported fill, and said `more: false` | Only the taker's group writes a trade, and the API waited only for what each group had written | Each group must first have taken the results that the account's group has. For tickers, those that any group has (`GroupEnds`) |
| doors-2 | With one ledger frozen, or another group lost, callers of `/v1/fills` made balances wait up to 27 s | They shared a dozen threads, and held a turn at the ledgers while they waited for a group | Calls share threads only if they wait for the same things, and take their turn at the ledgers last |
| doors-4 | After a lossy restore, a frozen ledger stalled tickers for 20 s and a bust for over a minute | At a gap every ledger is asked, and each search waited for the frozen one again | A ledger that has run out of time fails at once until it has answered again (`HeardLedger`). It still counts as unanswered, so nothing is concluded from its silence |
| doors-7 | An API whose clock was two hours slow gave empty pages with `more: false`, and tickers with no trades | Entries from the reader's future were dropped as if they came before the page | Such a page fails. So do tickers and the default candles, while the last trade that was read is over a minute ahead |

**Cost.** A page of fills, and the market's history, now wait for the slowest group. A trade that the venue has dated ahead fails the tickers until the next trade.

**Limits.** Each page of closed orders still waits for a frozen ledger. An API that restarts with a slow clock notices that for its tickers only at the next trade.

**Not chosen.** For doors-7, comparing clocks with order management: no query gives its time, and the entries already show the difference when it matters.

**What failed.** The first fix of doors-7 refused at any dropped entry from the future. `StatementOrderTest` showed that one misdated entry would then fail later pages, so only those at the end count.

**Tests.** `GroupEndsTest`, `ApiOutageTest.callsForFills...`, `HeardLedgerTest`, and the end of `StatementOrderTest.assertPagedAsApplied`.
The first version of the second passed without the fix, because most of its hundred callers had no account and so used other threads.
Another model undid each fix, and saw its test fail. It added `ApiOutageTest.aMakersFills...` for doors-1 on real processes, and `MarketHistoryTest.aClockThat...` for doors-7's tickers, and saw both fail too.
The second still passed if a call took its turn at the ledgers first, since one page waited for only a dozen callers. It now asks for three, a second apart, and was seen to fail that way too. doors-4 has no test on real processes.
