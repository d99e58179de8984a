# Resuming trades across a change of tick skipped some (links-1)

**Found by** a model that tested the clients and connectors.

**How it showed.** While a subscriber was away, I1 traded twice, got a new tick, and traded twice more. Resuming from its last `through` gave none of the four, and no gap.

**Cause.** The feed looked only at the symbol's present instrument, whose watch had begun after that ID. The stream did not show where a watch began.

**Fix.** None of its own. The tester had the code from before [the fix of 1.26](bug-1.26-feed-trusted-any-after.md), with which its script passes.

**Test.** `TradesViewTest.anIdFromBeforeTheWatchBeganIsAGap`, `TickerTest.theStreamShowsWhereAWatchBeginsButNoRenewal`.

**Cost.** The subscriber gets a gap, and not the trades. It needs rules 6.
