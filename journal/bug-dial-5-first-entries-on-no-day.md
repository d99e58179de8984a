# dial-5: a group's first entries were on no day

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** A group began on fast clocks and took deposits. After `set-time`, its first day opened with their effect, and no statement or page had them.

**Cause.** An overruled entry stays on the day of the entry before it, and these had none.

**Fix.** They go with the first entry whose date counts (`RecordView.firstTimeMs`).

**A wrong first try.** Giving them the time of the overruling closing needs no look ahead. But it dragged rightly dated entries that followed them onto the closing's day, and `anOpeningThatWasDatedAheadDoesNotMoveLaterEntries` failed.

**Cost.** Such a first day that 0.7.0 has printed changes once: it opens at zero, and lists those entries.

**Tests.** `DailyStatementTest.aGroupsFirstEntriesThatWereDatedAheadGoWithTheNext` and `AnswersStandTest`.
