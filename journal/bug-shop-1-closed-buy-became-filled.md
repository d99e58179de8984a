# A cancelled market buy later became `filled` (shop-1)

Found by a model that tested orders over HTTP, by asking about each order twice.

**How it showed.** A market buy named 50,000 lots and a cash of 50,000 ticks times lots, and got 4 lots. `GET /v1/order` said `cancelled` while order management remembered the ID,
and `filled` once the answer came from the record. `/v1/closed-orders` said `filled` with none `unfilled`, for numbered accounts too. Buys whose two numbers differed were right.

**Cause.** A buy by cash alone is given a quantity equal to its cash. A request that names that quantity has a mark in its addendum, which the record left out.

**Fix.** Under rules 7 the record says which it was, as `sized_by`. Both readers ask `RequestTable.sizedBy`. Other requests pay one test of a field.

| Option that lost | Why |
| --- | --- |
| Have order management call it `filled` too | The two would agree, but the trader got 4 of 50,000 lots |
| Put the mark in the order's last result | That would help only shared accounts |

**The first fix marked only the rare case,** and read a missing mark as a buy by cash alone. But rows from before rules 7 have no mark either way, so the wrong answer stayed for those. Now both cases are marked.
A row with neither is listed by what is true of both: as its last report had it, `cancelled` for `cash_spent`, with its cash and what it spent, and with no `unfilled`.

**Test.** `OrderSearchTest.aMarketBuyWhoseQuantityEqualsItsCashIsNotFilledByLess`, and `MarketBuysTest` under rules 6 and 7.
