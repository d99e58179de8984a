# candles-1: candles passed over rows that every ledger had lost

**Found by** two models that read the API's code. It was then staged on real processes: the only ledger was erased after the bus had trimmed a trade at 777, and `/v1/trades` gave 200 with the later trade alone.

**Cause.** The follower took every gap on which all ledgers agreed for one that a restore had made, and moved its cursor beyond it. Nothing noted that, so a backup's rows were never read either.

**Fix.** `markets.db` keeps each range of rows that count and that no ledger has (`LostRows`). Only a restore's own jump, and the jump with which a new group begins, have none. A call that may reach into a range gets 409, with the IDs
and the times. Each round asks the ledgers for each range again, and the file is filled from the start once any row of it is there.

**Which times a gap covers.** The trades on either side of it do not say, which was the first guess: one stream mixes several matching groups, and one of those may be hours behind. Only each matching group's own trades are in order.

| Lost | From | To |
| --- | --- | --- |
| Trades | The beginning, since the date may have been set back among them | Its first trade after the gap, or the first change that was written after the gap, whichever is earlier |
| Changes | The beginning, since a lost bust may be of any earlier trade | The first change after the gap |

The change is there for a matching group that never trades again in that stream, whose tickers would otherwise fail for good. If the last trade before the gap is dated later than that, the refusal reaches to it.

**The first fix began at the trade before the gap.** That was a guess from a clock. If the date is ahead, and `set-time` puts it back by less than the gap lasts, the trades on both sides still look in order, but
lost trades are dated before the earlier one. A call for the time at which they really happened then lacked them. So the lower bound is gone, and older candles are refused until the rows return.
We looked for a sign of the step in the changes, to keep that bound where the date was never set. `set-time` writes only a closing, as every statement does, and matching's step is in no stream.

**What cannot be told.** Take two venues whose surviving rows are the same. In one, the date ran ahead within the gap and was set back within it, so some lost trades bore a time after the gap's end. In the other it did not.
No reader can tell them apart, so it must refuse every later time in both for good, or answer in both. It answers: no trade that really happened at such a time is missing. The fault model says so.

**Three more of the kind**, found while reading:

- A bust adds its minute up again from the record. If the ledgers had lost that minute since it was first read, the candle silently shrank. The file is now filled again, which notes the gap.
- When the record turned out to be of another history, the file was emptied but stayed in service for up to 10 s. It now goes out of service first, and a call during which it was emptied fails.
- A file of 0.6.0 may have passed over a gap that has been filled since. So it is filled again once.

**Not chosen.**

- Failing every call while any gap exists. It is exact whatever the clocks do, but a venue that has lost a minute for good would never have tickers again.
- The API's own clock as the later bound. A slow clock would then give a wrong answer.
- Adding only the gap's rows when they return. The rows would have to be held against the busts and the bounds again, and this is rare.
- Keeping a file of 0.6.0 whose counts add up to its cursors. That proves nothing about lost busts.

**Cost.** After the upgrade, and after a gap is filled, these three calls fail until the record has been read again.

**Tests.** `LostTradesInCandlesTest`, on real processes, failed with the answer above before the fix. `MarketHistoryTest` has the bounds, the lost bust and the other three.
