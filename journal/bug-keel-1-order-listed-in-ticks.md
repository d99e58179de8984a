# keel-1: an open order was listed with the symbol "?", in ticks and lots

Found by a model that tested the core. Within half a second of a listing, a watcher at another gateway asked `get_orders`, and got ticks and lots in the fields for decimals.

**Cause.** A report waits until the loop's copy of the instruments has its instrument. Replies to queries and snapshots did not.

**Fix.** Every reply that a trader will see passes `BaseSession.whenShowable`, which refreshes the copy first if it lacks an order's instrument. That covers `get_orders`, `get_order`, snapshots, and the FIX statuses that are made from snapshots.
A broker's copy is that of its first group. If that group still lacks the instrument, the query fails.

**Test.** `TraderPortTest.aReplyWaitsUntilTheInstrumentsOfItsOrdersAreKnown`.
