# hearsay-9: the lookup denied an amend that had taken effect

Found by a model that tested the Python client. An amend ended in `pending`, and the bot looked its ID up, as the manual says. It got a final `not_found`, which for an order means that it never took effect.

**Fix.** The ID of a cancel or an amend gets the code `not_an_order`, with the request's `outcome`. It is final only once that outcome is.

**Tests.** `SharedTradingTest.twoTabsAndHttpTradeOneAccountAndEveryMistakeIsNamed`, and `OrderSearchTest` for an ID that only the record has.
