# JN-14: a dead bus group holds up the other groups' trades

**Open.** `IsolationTest` found it when [results first went round a late bus](bus-outage.md). A model that tested 0.7.0 then showed it on real processes: one fill on the dead group's instrument held 10,300 later trades, and at the stream's budget every instrument went cancel-only.

**Cause.** Three promises meet. Fills settle without the bus. A trade is published only after its result. And a group's trades are one stream, numbered as they settle. So a trade that waits holds up all later ones.

| Way out | Why not |
| --- | --- |
| Take results from matching only if the trades' own bus group is away too | [Tried before](trial-tdepth.md#a-dead-bus-group-now-delays-the-others-trades). The dead group's fills and cancels then stay unsettled, which breaks the first promise, and their rows closed the whole group after 107 s at the peak in 0.6.0 |
| Close only the dead group's instruments at the budget | It is the healthy groups' trades that fill it |
| Let the trade pass its result | It breaks the second |
| Number a trade only once the bus has its result | It keeps all three, and is the fix. It was not built |

That last needs more than a table of waiting trades. The end of `trades-N` now stands for "every trade that has been settled" in `/v1/fills`, in the closing of days, in `verify`, in backups, and in what a restore or a promotion saves.
Each would give a wrong answer unless it also knew of the waiting trades. The present fault only delays.

**Test.** `IsolationTest.theOthersTradesArePublishedWhileABusGroupIsLost` has the two cases of 0.6.0 again, marked as expected to fail.
