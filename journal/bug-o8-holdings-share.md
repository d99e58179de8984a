# One account took 151% of the table of holdings

Found by a model that rested buys on 150 instruments, with a capacity of 100, and then filled them all.

**Cause.** An order was checked against the holdings that existed, not those that the account's open orders would make.

**Fix.** From rules 4 on, an order whose proceeds have no holding takes a row for it at admission (`ComingHoldings`). Orders for the same asset share the row. It
becomes the holding at the first fill or deposit, and is given back when the last of them closes. Opening the holding with the order would have let cancelled orders take rows for good.

**Wrong first.** To save a look-up, the first fix estimated an account's coming holdings from its number of orders, and the second read up to 256 of them where that refused.
Models that tested them found accounts refused early, and several accounts' fills taking the table to 125 rows of 100.

**Tests.** In `CapacityTest`: `openOrdersCountAgainstTheShareOfHoldingsThatTheyWillTake`, `ordersThatWillShareAHoldingCountAsOne`,
`otherAccountsOpenOrdersCountAgainstTheHoldingsToo` and `anOrdersHoldingIsCountedOnceUntilItIsMadeOrNoLongerNeeded`.

**Cost.** Each order looks up the holding for its proceeds, which the look-ahead fetches: two more cache lines for a buy. Orders from before rules 4 take no row, since counting
them would stop the group at the upgrade. Their memory is in the open orders' capacity.
