# A buy by cash alone passed the greatest quantity

Found by a model that bought two lots under a limit of one.

**Cause.** Such an order's quantity is the most that its cash could buy at one tick, and the check of sizes left it out for that reason.

**Fix.** The exception is gone. Under a greatest quantity, a buy by cash names a quantity too, or is refused as `too_large`.

**Options.** Cutting the quantity down to the limit would be kinder, but order management would then match another order than it was sent. It knows no prices, so it cannot tell what the cash will buy.

**Test.** `MarketsTest.aBuyByCashAloneIsReducedToTheGreatestQuantity`, since [a later fix](bug-j17-small-cash-buy-too-large.md) does cut the quantity.
