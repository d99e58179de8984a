# A slow matching clock gives an empty book for a venue's first moments (shelf-4)

Found by a model that tested the fixes to the record.

**How it shows.** Matching's clock is 20 s behind from the start. For a time after an order's receipt, but before order management's founding by its own clock, `book --at` prints an empty book and exits with 0.

**Cause.** `PastBook` compared matching's time with the founding cut's, which is order management's, and read no rows.

**Fix.** It replays from the founding if the record has a receipt or result of that book by then. [Replaying for any earlier time](bug-spool-1-2-fixes-barred-past-books.md) refused too much.

**Second fix.** If the record lacked those very rows, the book was still empty, with no error. An empty book is now refused if a gap comes before the first part in which that matching group passes the time.
Only IDs decide that, and no clock is compared with another. `RecordGapsTest.noBookIsGivenWhoseLostRows...` was an expected failure until then.

**Cost.** Such a time now reads the group's record up to its first later result.

**Test.** `RequestRecordTest.doesSoForTimesThatASlowClock...`, which was an expected failure.
