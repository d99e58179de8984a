# Tickers, candles and trades were stale without bound

Found by a model that tested the clients and connectors.

**How it showed.** With the ledgers cut off from the bus, the ticker was 40 s old with 200, and `/v1/fills` had 1 fill of 41 with `more` false.

**Cause.** The API measured only its distance from the ledgers.

**Fix.** It measures its distance from order management: see `api-proves-its-history.md`.

**Test.** `MarketHistoryTest.aLedgerThatIsBehindOrderManagementIsNotServed`, and `ProvedRecordTest` for pages.
