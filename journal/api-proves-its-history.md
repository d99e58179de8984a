# The API proves how far its history is whole

Four bugs (edge-1, -2, -3 and -12) had one cause: the API took the end of a stream from the ledgers, and the list of streams from its file. A ledger that is
stalled, behind or not posting looks like a quiet market, and only asking every ledger made the answer plausible, which is why a frozen one stopped everything.

**Chosen.** Order management owns both facts. `GroupEnds` asks each group's leader where its streams end, and `ProvedRecord` waits, for 5 s at most, until any
ledger has posted that far. If none has, the follower goes on but does not count as level, and a page has `more` true or fails.

**Not chosen.**

- Shunning a silent ledger. The first call still costs 5 s, and it proves nothing.
- `CloseDays`, whose answer has both ends. It writes a log entry and a change at each call.
- A new query. It would be linearizable, but replicas of 0.5.0 do not know it, so an upgrade would need a second path. The leader's status has the ends in every
  release. A deposed leader that has yet to notice can give an end that is too low, for about an election timeout. A page may then say `more` false early, but its cursor skips nothing.

**Cost.** Availability: while any order-management group has no leader for over 10 s, trades, candles and tickers fail and API nodes are not ready, since that group
may hold back trades. Pages of fills then wait 5 s, and fail if they are empty. Each page, and each round of the follower, costs a status call to every member of the
groups concerned and one query to each group. Nothing on an order's path changes.
