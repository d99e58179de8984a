# A long switchover filled the streams' budgets

Listed by a model that read the journal. `switchover` stopped the old ledgers first, so nothing that they release was trimmed until the new ones ran. At the peak, `requests` reached 80% of its budget in 15 minutes, and a full budget makes the venue cancel-only.

**Cause.** The ledgers stopped early so that nothing could be trimmed between the keeper's end and the new ledger's start. But that needs them stopped only before the keeper stops.

**Open.** "Keep the old ledgers running while a switchover moves the groups" (dc96a12f) stopped them only just before the keeper. It was reverted, because a keeper that failed meanwhile
[lost trades](bug-moves-2-switchover-loses-missed-trades.md), which is worse. Its test went with it.

**To try.** Stop the old ledgers only once the new site's ledger is proved to hold all that they have released.
