# A slow matching clock gives an empty book for a venue's first moments (shelf-4)

**Open.** Found by a model that tested the fixes to the record. No fix was tried, for lack of time.

**How it shows.** Matching's clock is 20 s behind from the start. For a time after an order's receipt, but before order management's founding by its own clock, `book --at` prints an empty book and exits with 0.

**Cause, from reading.** `PastBook.requireNoOrders` compares matching's time with the founding cut's, which is order management's.

**To try.** Replay from the founding for any earlier time, and let the receipts' times decide.

**Test.** `RequestRecordTest.doesSoForTimesThatASlowClock...` is expected to fail.
