# One frozen ledger took trades, candles and tickers off every API

Found by a model that tested the clients and connectors.

**How it showed.** With one ledger of three stopped by a signal, `/v1/trades` was old for up to 10 s, and then gave 503 for as long as the fault lasted.

**Cause.** The follower found a stream's end by asking every ledger in turn, and waited 5 s for the silent one, twice for each group.

**Fix.** It now knows where the stream should end (see `api-proves-its-history.md`), asks all ledgers at once, and reads from the first that has got there.

**Test.** `MarketHistoryTest.aSilentLedgerIsNotWaitedFor`. On real processes the oldest answer was 0.5 s old. A page of an account's history still waits for a frozen ledger.
