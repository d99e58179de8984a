# shelf-2: a member that missed the clocks' return makes it final

**Open.** Found by a model that tested the fixes of [D2](bug-d2-clocks-that-jump-ahead.md), on real processes.

**How it shows.** Slow clocks are set, fall behind again while one member of order management is stopped, and are set for good. That member leads at the next closing.
Rightly dated fills are then on the slow clocks' day for good.

**Cause.** `ClockReturns.ofReader` voids a return only if the leader itself saw the time leave the reader's setting. A replayed closing does not say which setting that was.

**No fix was tried**, for lack of time. One is possible, since the other members know. The return's closing could carry the time that it overruled, and the group's state keep it until a reader has judged it.
Inferring it from a replay will not do, as a member that gets a snapshot replays nothing.

**Test.** `ClockReturnsTest.soDoesOneWhoseLeaderWasStoppedWhileTheClocksWereBehind`, expected to fail.
