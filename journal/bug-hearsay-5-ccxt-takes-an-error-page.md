# hearsay-5: the CCXT adapter took a proxy's error page for success

Found on real processes by a model that tried public bug reports. Behind a proxy that gave status 524, `cancelOrder` returned, and the order stayed open.

**Cause.** The adapter threw only for a body with a `code`, and CCXT only for the statuses in its own table. Everything else was a result.

**Fix.** `handleErrors` now says what an answer must be: status 200 with a field that this call always has, or a failure with `code` and `final`, and never with another request's ID. Anything else is `ExchangeNotAvailable`, which CCXT retries with the same ID.
The check is not in `submit`, as first proposed, because CCXT's retries have ended by then. CCXT 4.5.92 follows no redirect, by its source.

A model that tested this fix found that a lookup took a proxy's `{"status": "maintenance"}` for an order (parley-8). A lookup too must now give its ID back.

**Test.** `CcxtTest.itTakesOnlyTheVenuesOwnAnswersAndGuessesNothing` gives one cancel six wrong answers in a row.
