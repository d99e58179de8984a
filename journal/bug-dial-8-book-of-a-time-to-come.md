# dial-8: `book --at` answered for a time that the venue had not reached

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** With the asker's clock 30 s ahead, `book --at` and `requests --results --to` answered for "a second ago", and later gave other answers.

**Cause.** They judged what was past by the asker's clock.

**Fix.** If the record does not itself show that the time has passed, they ask order management for its date before they wait for the results. They wait up to 1.25 s for that date, and otherwise refuse.

**Not changed.** Until rules 8 have started the asker's clock still decides, since a leader of 0.7.0 does not know the call. The first fix refused then.
A model that tested promotions found that this took recent books away for as long as a lost site's keeper held the rules back (salvage-2).

**Tests.** `SetTimeTest.aReadersFastClockGetsNoAnswerForATimeToCome` and `AwaitedDateTest`.
