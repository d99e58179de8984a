# One key pushed everyone's reports out (D4, 1.21, 2.14)

**Found by** a model that read the manual and the journal.

**How it showed.** Before a simulated leader, an account whose share was 150,000 requests in 10 s got 285,527 through by sending them late.

**Cause.** A share forgives a debt of over 0.2 s, which is safe while a round is 8 KiB. Late requests count for a 64th of their size, so their rounds were 512 KiB, and most of each was forgiven.

**Fix.** Late requests are cheap, and get long turns, only as far as the account has requests saved up.

**Test.** `SubmitterTest.lateRequestsGiveAnAccountNoMoreThanItsShare`.

**Cost.** An account that has used up its burst clears late requests at its steady rate, and its cancels wait behind them. Each round reads the clock once more.

## Brokers and long IDs

Reports were trimmed by size, and shares counted requests. A broker's key has the share of 32 accounts, so it turned 1 GiB over in about 40 s. By arithmetic, client order IDs of 64 characters triple an account's reports.

| Option | Result |
| --- | --- |
| Keep 15 minutes, whatever their size | Not built. 447,000 requests a second need 26 GB on each replica, and a stream's budget is 10 GiB |
| Give a broker one account's share | Not built. A broker for a million accounts would get 14,000 requests a second |
| Trim each key's reports by themselves | Not built. A stream loses only its start, and cursors and repairs rest on that |
| **Keep 15 minutes within the stream's budget, and pace a broker to fit** | Chosen (`ReportRetention`) |

Only a group that a broker [can reach](bug-plugs-4-broker-fills-another-group.md) keeps more, so other venues use no more disk. The extra reports must never be what stops a venue. They take at most half of the leader's spare room, and go at once if any member is short.
A member that has restarted does not know their ages, and takes them all for young. A client order ID now counts towards the share. Another gateway cannot know the IDs, so it assumes the longest.

**Tests.** `BrokerSessionsTest.aBrokerPushesOutNoReportsUnlessTheyAreOldOrADiskIsShort`, and in `SubmitterTest`, `aBrokerNeedsMinutesToPushOthersReportsOut`, which was expected to fail, and `theLongestClientOrderIdsCountThreeTimes`. The default sizes were not run on real processes.

**Cost.** By default a broker key's steady rate falls from 447,000 to 140,000 requests a second. A budget of 32 GiB brings it back. Its group may keep 7.5 GiB of reports in place of 1, which a rebuilt member also fetches.
Once its burst is spent, an account with IDs of 16 characters gets 9,300 requests a second in place of 14,000.

## What is left

A key that is divided very unevenly among 16 sessions gets up to 46 32nds of its rate, and so needs 10 minutes in place of 15. `SubmitterTest.soDoesOneWhoseAccountsAreDividedUnevenly` is expected to fail.

The manual gives each session its part of the range, and at least a 32nd. Those add up to more than the whole, so no rule meets both and the 15 minutes at today's rate. These were weighed and not built:

| Option | Why not |
| --- | --- |
| Drop the least part | A busy account with a session of its own, among a million, would get one request in 7 s |
| Slow every divided key to 32 46ths | Evenly divided brokers, the usual kind, would lose 30% for nothing |
| Have order management tell each session what its key's others have | The right one. It needs a new report, sent again whenever a session comes or goes |
