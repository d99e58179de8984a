# A feed trusted any `after` (1.26)

**Found by** a model that read the journal of feeds.

**How it showed.** A subscriber that resumed from an ID before the symbol's watch began got the later trades and no gap, although those made while nobody watched were never written.
By the code, an ID that was given for the symbol's former instrument, before a change of tick, did the same.

**Cause.** The book stream showed where a watch ran out, but not where one began.

**Fix.** Under rules 6 matching writes `WATCHED` when a watch begins, and an `after` below that is a gap.

**Test.** `TickerTest.theStreamShowsWhereAWatchBeginsButNoRenewal`, `TradesViewTest.anIdFromBeforeTheWatchBeganIsAGap`.

**Cost.** One message for each new watch. A reader of 0.5.0 sees it as the addition of no lots. A watch that began under rules 5 has no mark.

**Not chosen.** Writing `LAPSED` there would need no new kind, but would end the very subscription that asked for the watch.
Giving the start in the watch's answer cannot tell an ID from before the watch from one after it, if the stream has not moved between them.
