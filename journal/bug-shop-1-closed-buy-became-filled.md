# A cancelled market buy later became `filled` (shop-1)

Found by a model that tested orders over HTTP, by asking about each order twice.

**How it showed.** A market buy named 50,000 lots and a cash of 50,000 ticks times lots, and got 4 lots. `GET /v1/order` said `cancelled` while order management remembered the ID,
and `filled` once the answer came from the record. `/v1/closed-orders` said `filled` with none `unfilled`, for numbered accounts too. Buys whose two numbers differed were right.

**Cause.** A buy by cash alone is given a quantity equal to its cash. A request that names that quantity has a mark in its addendum, which the record left out.

**Fix.** Under rules 7 the record keeps the mark, as `named_lots`. Both readers ask `RequestTable.isByCashAlone`. Other requests pay one test of a field.

| Option that lost | Why |
| --- | --- |
| Have order management call it `filled` too | The two would agree, but the trader got 4 of 50,000 lots |
| Put the mark in the order's last result | That would help only shared accounts |

**Left.** Such a buy from before rules 7 is still listed as one by cash alone. Nothing stored tells them apart.

**Test.** `OrderSearchTest.aMarketBuyWhoseQuantityEqualsItsCashIsNotFilledByLess`.
