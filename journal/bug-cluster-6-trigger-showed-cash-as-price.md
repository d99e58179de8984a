# A market stop's trigger showed its cash as its price (cluster-6)

Found by a model that tested the core. It came with [this fix](bug-history-1-2-trigger-and-results.md), so no release has it.

**How it showed.** In `requests --results`, the `triggered` row of a stop market buy had its cash, 5,000, as `order_price`.

**Cause.** Matching keeps a market buy's cash in the field for the price, and passed that field on.

**Fix.** A market order's notice has no price. It costs nothing.

**Test.** `RecordedStopsTest.aMarketBuysTriggerDoesNotShowItsCashAsAPrice`.
