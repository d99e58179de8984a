# `/v1/closed-orders` named an order `RETIRED.1` (links-7)

**Found by** a model that tested the clients and connectors.

**How it showed.** After `change-tick`, an order had that symbol among the closed orders, and `I1` in its fills and reports.

**Cause.** The API used the instrument's present name. The fix of fix-4 had changed only the gateways.

**Fix.** `Catalogue.tradedAs` follows the symbol's moves. Open orders keep the present name, as at a gateway.

**Test.** `ApiTest.aBackOfficeOpensAnAccountWhichTradesAndReadsItsHistory`.

**Cost.** None.
