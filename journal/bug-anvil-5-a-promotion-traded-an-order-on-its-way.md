# anvil-5: a promotion traded an order that it reported as cancelled

**Fixed.** Found on real processes by a model that tested recoveries. A `resume` had yet to reach matching at the kept moment, with a buy behind it. `promote` listed the buy as cancelled, and filled it.

**Cause.** A promotion halts matching in the name of the orders' own sender, and then delivers the stored orders. A group's own changes count as seen, so the stored resume lifted the halt.

**Fix.** `FinalDelivery` turns each easing of the whole venue into a question with the same place. Its sender is told of the halt, as when a resume is dropped for being uninformed. An instrument's own state may still ease, since the stricter one applies.
A halt that nothing can ease would have put a switch for promotions into the matching rules.

**Test.** `PromotedRecordTest.anOrderBehindAResumeThatWasOnItsWayIsCancelledToo`.
