# hearsay-8, till-10, manuals-5, manuals-7, JN-37: the CCXT adapter left things to CCXT's defaults

Found on real processes by three models that tested public bug reports, shared accounts and other products' manuals. They have one cause: where the adapter said nothing, JavaScript or a library chose.

| Bug | What happened | Fix |
| --- | --- | --- |
| hearsay-8 | `cancelAllOrders(symbol, {trigger: true})` cancelled every order, since the method had no `params` | Every method takes them, and refuses what it does not use |
| JN-37, first half | `fetchOpenOrders` ignored `since` and `limit` | `limit` is used. `since` is refused, as the list has no times |
| till-10 | A partly filled order's `cost` was its fills at the limit price | It has none in a list. `fetchOrder` gives it |
| manuals-5 | After the clock was fast once, IDs stayed ahead, and no cancel was taken | `uuid` is given the time, and then keeps none |
| manuals-7 | `calculateFee` gave a buyer's fee in the quote asset | `feeSide: 'get'` |
| A lead | An ID was dated before CCXT's throttle, so the end of a burst would arrive expired | It is made at the first sending |
| A lead | `editOrder` worked, although `has` denied it, as a cancel and a whole new order | It is refused |

**Test.** `CcxtTest.itTakesOnlyTheVenuesOwnAnswersAndGuessesNothing` has a line for each.
