# `requests --results --to` left out results that waited for the bus

A lead of a model that tested the record. The model that fixed it staged it on a real cluster.

**How it showed.** Stop the bus, and let two orders trade. For a range that included the trade, the command printed no fill, and exited with 0.

**Cause.** It waited only for what order management had recorded. A result has matching's time, and may come much later.

**Fix.** For a range that has ended, either the record shows that every matching group is past it, or the command waits for the cluster as `book --at` does, and fails after 30 s.
A range that has not ended claims only what has been answered, and is as before.

**Cost.** While any group or the bus is down, it also fails for older times, if some matching group has had no result since.

**Test.** `RecordedRequestsTest.resultsThatWaitForTheBusAreNotTakenForNone`.

A related lead, that the newest rows are left out if their only ledger dies during the command, did not show, whichever question it died at. `RecordGapsTest.theRecordMustReachWhatWasAwaitedWhicheverCopyAnswersThen` guards it.
