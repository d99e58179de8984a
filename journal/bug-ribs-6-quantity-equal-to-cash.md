# A quantity that equals the cash passes the limit (ribs-6)

**Open.** Found by a model that tested [the fix of J17](bug-j17-small-cash-buy-too-large.md), which causes it. No fix was tried, for lack of time.

**How it shows.** Under a greatest quantity of 10, a market buy of 500 lots with cash of 500 is accepted and reduced to 10. With cash of 501 it is refused as `too_large`. It never buys more than the limit.

**Cause, from reading.** `MarketSettings.capFor` knows a buy by cash alone only by those two numbers being equal. The binary request has no other sign of it.

**To try.** Have gateways mark a buy that names no quantity.

**Test.** `MarketsTest.aBuyThatNamesTooGreatAQuantity...` is expected to fail.
