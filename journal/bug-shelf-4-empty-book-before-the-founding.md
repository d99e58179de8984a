# A slow matching clock gives an empty book for a venue's first moments (shelf-4)

Found by a model that tested the fixes to the record.

**How it shows.** Matching's clock is 20 s behind from the start. For a time after an order's receipt, but before order management's founding by its own clock, `book --at` prints an empty book and exits with 0.

**Cause.** `PastBook` compared matching's time with the founding cut's, which is order management's, and read no rows.

**Fix.** It replays from the founding for any earlier time, and the receipts' times decide.

**Cost.** Such a time now needs what any other does: a whole record up to the first later receipt, or else a cluster that has finished its work.

**Test.** `RequestRecordTest.doesSoForTimesThatASlowClock...`, which was an expected failure.
