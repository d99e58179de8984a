# dial-10: a day was closed early while matching disputed the date

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** Order management alone rebooted onto a clock that was five minutes fast. Matching kept the true date and raised `date_disputed`, yet a reader closed a day that had three minutes left.

**Cause.** `ClosingDesk` asked only its own group's clock.

**Fix.** Each of matching's answers says whether its date is in dispute. Order management then closes no day, and vouches for no deletion.

**Not changed.** A matching group that has not answered this leader objects to nothing. The design had closings wait for it, which would stop first statements in any outage of matching that follows a failover.

**Cost.** One byte in each of matching's answers.

**Test.** `DisputedDateTest.noDayClosesWhileMatchingHasKeptAnotherDate`.
