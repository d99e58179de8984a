# An amend let an `ioc` stop rest

Read by two models, which tested the rules and the record, and then staged on the machines. A `post` amend that moved a waiting `ioc` or `fok` stop made it an order that rested once triggered. The reference matcher had copied the mistake.

**Cause.** The amend's time in force replaced the stop's whenever it was `post`.

**Fix.** Under rules 6 such a stop keeps its own, since the manual says that an amend keeps an order's terms. Refusing the amend would need a bit that the orders of older rules lack.

An amend of a waiting market stop was refused as `invalid_price`, which the manual keeps for prices that are not positive. An amend gives a price and a market order has none, so it is now `invalid_options`, and the manual names reduce and replace. FIX already refused it.

**Tests.** `SharedSettingsTest.anAmendedImmediateStopDoesNotRest` and `aWaitingMarketStop*`, `VenueRulesTest`.
