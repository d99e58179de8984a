# shelf-1: pages skipped entries after slow clocks were set twice

Found by a model that tested the fixes of [D2](bug-d2-clocks-that-jump-ahead.md), on real processes.

**How it showed.** The groups' clocks were slow, set, slow again and set for good. `/v1/fills` then gave 4 of the day's 12 fills with `more: false`, until someone printed a statement.

**Cause.** The pager went by the group's own closing at the clocks' return, which a reader's closing can still void. Statements waited for that reader, and pages did not.

**Fix.** A page stops at a time that only a return has overruled, unless its own clock speaks against that time too. It then asks for a closing, as for any entry whose place is not proved.

**Cost.** Until that closing, such a page ends early or fails while order management is away.

**Test.** `DailyStatementTest.aPageDoesNotPassOverEntriesThatOnlySuchAReturnHasOverruled`.
