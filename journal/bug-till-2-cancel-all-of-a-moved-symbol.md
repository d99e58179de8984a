# till-2: a cancel-all of a symbol was accepted, and cancelled nothing

Found by a model that tested shared accounts. Just after `change-tick`, one API confirmed an order on the new book. Another still had the old instrument under the symbol, and sent a cancel-all there.

**Fix, under rules 8.** Order management sends a shared account's cancel-all to the instrument that has the symbol now. The old book's orders went when it was delisted.
A cancel-all that names the old book as `RETIRED.N` is refused as `unknown_instrument`, since it would otherwise take the new book's orders.

A numbered session or a broker cannot meet this. Its logon refreshes the instruments, and all later orders come through the same copy of them.

We did not have the API read the instruments before each cancel-all: that would add a query to the request that is most urgent in an overload.

**Test.** `SharedAccountsTest.aCancelAllFollowsASymbolThatHasMoved`.
