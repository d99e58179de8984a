# shelf-2: a member that missed the clocks' return makes it final

Found by a model that tested the fixes of [D2](bug-d2-clocks-that-jump-ahead.md), on real processes.

**How it shows.** Slow clocks are set, fall behind again while one member of order management is stopped, and are set for good. That member leads at the next closing.
Rightly dated fills are then on the slow clocks' day for good.

**Cause.** A return was void only if the leader itself had seen the time leave the reader's setting. A replayed closing does not say which setting that was.

**Fix.** While a return awaits a reader, every follower tells the leader which settings it has seen the time leave (`LeftSettings`). A reader's closing waits for a majority's word, which includes a member that ran at each return.
A member that saw the last return also says where it went, so that an absent one's older knowledge voids nothing. This also covers a leader whose host has rebooted, which was a part of D2.

| Option that lost | Why |
| --- | --- |
| Keep the overruled time in the group's state | Without a steady clock that spans both moments, a later reader looks the same as one after an outage |
| Have a follower log that the clocks are on that setting again | In a quiet venue the reader's closing is the first entry that shows it |

**Cost.** From a return until the next reader's closing, each follower sends the leader two small calls a second, which do not enter the log. That closing can wait half a second for them.

**Tests.** `ClockReturnsTest.soDoesOneWhoseLeaderWasStoppedWhileTheClocksWereBehind`, which was an expected failure. No test fails without the word on where the last return went: in the one after it, the absent member learns that from its replay.
