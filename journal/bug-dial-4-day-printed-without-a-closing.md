# dial-4: a day was printed in a dispute, and `set-time` then changed it

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** A change was made just after midnight, and the clocks went back 15 minutes. A reader printed the finished day although its closing was refused. After `set-time` on those clocks, the day had other entries.

**Cause.** A posted change from after midnight counted as proof. But the next closing can overrule that change's date.

**Fix.** A finished day needs a reader's closing after the entry that ends it (`GroupDay.endIsClosed`). Two cases need none: a group that began after the day, and the record as it stood before a restore, to which no closing can be added.
Refusing only while order management objects would have left the same hole while it is down.

**Cost.** A day's first statement now always needs order management, where a change after midnight used to do. A closed day still prints without it, and an ordinary night needs no operator.

**Tests.** `DailyStatementTest.aChangeFromAfterMidnightProvesNoDayUntilAClosingFollowsIt` and `AnswersStandTest`.

**Replaced.** Two tests of `DailyStatementTest` printed a day without a closing, which is this bug. `aFinishedDayIsProvedCompleteOrFails` now writes one before its last two steps.
`clocksThatFallBackDoNotRewriteARecordThatWasNeverClosed` compared two such printings. It now closes the days, and names each of their lines.
