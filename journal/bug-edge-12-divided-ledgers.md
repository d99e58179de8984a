# An outage of one group's ledgers gave empty histories, and spoilt a candle

Found by a model that tested the clients and connectors.

**How it showed.** With the `ledger` setting, and group 2's ledger down, its accounts had no fills or transfers, with 200. A bust meanwhile took group 2's trades out of that minute for good.

**Cause.** A ledger that does not post a stream says that it ends at 0, and that was believed. The bust added its minute up again from a reading that stopped early.

**Fix.** Pages are held against order management's ends (`api-proves-its-history.md`). The bust's reading fails unless it is whole up to the cursor, and is tried again. Asking only the posting ledgers would have left the same hole for one that is behind.

**Test.** `MarketHistoryTest.aBustWaitsUntilEveryGroupsTradesCanBeReadAgain`, and `ProvedRecordTest` for pages.
