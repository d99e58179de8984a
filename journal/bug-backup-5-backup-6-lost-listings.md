# Lost history was read under a later listing

Found by a model that tested the operator's tools. A restore lost a `change-tick`, and the next one took the same number for another pair. That pair's trades, ticker, closed orders and past book then showed the first pair's rows in the second's tick (backup-5).
If the number stayed free, `/v1/closed-orders` gave 500 for good (backup-6).

**Cause.** Rows have only an instrument's number, and these readers looked it up among today's listings. Statements already used each period's.

**Fix.** `PastListings` says what a number meant in each generation, from the outlines that statements use. `markets.db` keeps each generation under a key of its own, and a call adds up only those in which the number was today's instrument.
A closed order is named by its own generation's listing. `book --at` is empty for an instrument that was not yet listed.

Reserving the lost numbers was the other option. It is unsound, because the lost changes may be unreadable. Comparing only ticks and assets was not enough either: by default instrument N trades asset N at a tick of 1, and the asset's number is freed too. So the symbols are compared, back through each rename.

The generation is that of a result ID, not of a sequence. It moves only when data is lost, so a `markets.db` of 0.5.0 stays valid unless the venue has had such a restore. Otherwise it is filled again.

**Tests.** `LostListingsTest`, `PastListingsTest`, and `MarketHistoryTest.aFileOfAnEarlierReleaseIsKeptOnlyIfItHasOneGeneration`.

**Cost.** After a restore, the API reads the outlines at most every 5 s. Nothing on an order's path.

**Left.** If no ledger ever recorded a lost listing but one has its orders, the page with them fails and says so.
