# candles-1: candles pass over rows that every ledger has lost

Found by two models that read the API's code. It has not been staged, and has no test.

**What happens.** A statement fails for a day that has a gap in every ledger. The API's trades, candles and tickers go on behind the gap with no error, so they lack its trades. They are not filled again when a backup
brings the rows back.

**Likely fix.** `markets.db` should keep each gap's span of time and refuse calls that reach into it, as it does for [trades before an old restore](bug-doors-6-tickers-counted-undone-trades.md). It should be written again once the gap is filled.
