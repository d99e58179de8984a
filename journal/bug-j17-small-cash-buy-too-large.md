# J17: a small market buy by cash is refused as too large

**Open.** Listed by a model that read the [fix that made such buys keep to the greatest quantity](bug-cash-buy-passes-greatest-quantity.md). No fix has been tried.

**Cause.** Order management does not know the book's prices, so it judges the most lots that the cash could buy.

**Test.** `SharedSettingsTest.aSmallBuyByCashIsWithinTheGreatestQuantity` is expected to fail.
