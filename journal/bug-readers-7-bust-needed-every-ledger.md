# After a lossy restore, a bust needed every ledger (readers-7)

**Found by** a model that tested the API. The change that made the API prove its history caused it.

**How it showed.** On a venue that had once been restored with loss, one ledger of three was killed and a recent trade busted. From 10 s later, `/v1/trades` and `/v1/tickers` gave 503.

**Cause.** A bust reads its minute again, and finds it by halving from ID 0, which lands in the restore's jump. Any gap that a silent ledger might fill failed the reading, although the minute lay beyond it.

**Fix.** The search passes over such gaps. The bust waits only if it passed one, and a minute then has fewer trades than its candle counts.

**Test.** `MarketHistoryTest.aBustWaitsOnlyForAGapThatHidesTradesOfItsMinutes`.

**Cost.** None.

**Not chosen.** Trusting every gap that the follower has passed is wrong, since the silent ledger may be the one that supplied part of it. Starting the search at the trade's generation would not help the older minutes that refill the latest trades.
