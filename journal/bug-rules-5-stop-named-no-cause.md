# A cancel made by a triggered stop named no cause

Found by a model that tested the trading rules. A stop with `cancel_oldest` cancelled its account's resting order, and the report had cause 0, which stands for a disconnect or an operator.

**Cause.** Order management finds a cause by the result's sequence, and a triggered stop's results have the sequence of another account's request.

**Fix.** Under rules 6, such a cancel has the stop's request as a last field, which older readers pass over. Order management could have guessed from the reason, but not which stop had cancelled a resting order. Each result costs one more test in matching.

**Tests.** `SharedSettingsTest.theCancelsOfATriggeredStopNameIt`, and `VenueRulesTest` against the reference matcher.
