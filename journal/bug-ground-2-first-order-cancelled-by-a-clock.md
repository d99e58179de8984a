# ground-2: wrong clocks cancelled a venue's first orders

[The fix for stress-2](bug-stress-2-clock-behind-after-an-outage.md) caused it. A model that checked the changed tests found that the test which showed it had been changed to pass.

**How it showed.** In the simulator, all of matching's clocks are a minute ahead, or all of order management's a minute behind. The venue's first order was accepted and then cancelled, although it was in time.
So was the first order after a step in a quiet market, however much later it came.

**Cause.** Order management learned matching's time only from the receipts of orders, and took the offset for zero until the first. Release 0.5.0 dropped deadlines until then, which let late orders trade.

**First fix**, in rules 6. An idle publisher calls matching ten times a second. Those calls now carry what order management takes matching's time to be. If that stays over 100 ms behind for 250 ms,
matching's leader (`TimeWatch`) logs a command that writes a receipt for no orders. Healthy clocks cause none.

| Other option | Why not |
| --- | --- |
| Ask once, at a group's first listing | It misses every later step, and takes one of matching's sequence numbers in every venue |
| Ask at intervals | An idle venue's logs and sequences would grow |
| Refuse orders until the offset is known | A wrong clock must refuse no order, and the offset can go stale again |

**What that left.** An order that comes within a second of a step, or of the first listing beside wrong clocks, can still be cancelled.
To matching, a block whose sender has not yet heard of the step is the same as one that was held up on its way for as long, and that one must not trade.
The commit "Try judging deadlines by the sender's time alone" spared those orders, but let late ones in with healthy clocks, in 11 cases of `DeadlinesTest`. It was reverted.
Asking the sender again about each late block would tell the two apart. But it could not tell the step from order management's return with slow clocks, where only matching's time stops late orders.
Matching now knows how long a block waited on its link, so it could trust the sender's time alone on a link over which the two had agreed. That was not tried. It would leave the first listing as it is, and a mistake in it would let late orders trade, where this only cancels timely ones.

**Second fix**, in rules 7. Matching's clocks no longer judge deadlines at all: it goes by [the sender's tick](deadline-tick.md) plus the block's wait. Judging by the sender's time had failed because `Transit` gave the *shortest* possible wait.
Each block now returns a reading of matching's own monotonic clock, which gives the longest, and so tells a held block from a step. `TimeWatch` is deleted, and `norDoesItCostOneThatIsSentBeforeTheGroupsHaveComparedTheirTimes` passes.

**Test.** `evenIfMatchingsClocksAreTheLaterOnes` in the simulator's `DeadlinesTest`, which was an expected failure, and `aStepInAQuietMarketCostsNoLaterOrder`.

**Cost.** The first fix added a command and a notice, which are now only replayed. An order's path is unchanged.
