# After `Reports lost`, FIX took pending requests for answered (doors-12)

**Found by** a model that tested the clients and connectors.

**How it showed.** Matching was paused with an order, a replace and a mass cancel on their way, and the firm was away for longer than reports are kept. On its return the order was New, where it should be Pending New.
A second replace of the same OrigClOrdID was taken. A PossResend copy of the mass cancel was refused, and the original was then carried out.

**Cause.** A snapshot did not say which requests still wait for matching. The session could not tell them from those whose answers were lost, and took all for the latter.

**Fix.** Order management knows, so it now says. A page of open orders names their amends that have no result yet, and the query `GetWaiting` lists the account's requests in the queues for matching. Their tickets stay as they are.
A request may be answered between the snapshot's start and that query. Its report follows the snapshot, so a ticket that is given up counts as pending until the session has had all reports up to the query.

| Other option | Objection |
| --- | --- |
| Treat every such request as pending | One whose answer was lost would block its order's replaces for good |
| Ask for each request's stage | Up to 100,000 queries that each search a queue, and none shows an amend that is accepted but has no result |
| Put the waiting requests into the snapshot's first page | The queues can hold 16 million entries, too many for one query |

**A wrong guess.** The first draft expected a leader of 0.5.0 to refuse the new query. It cannot decode it at all, so the query waits for rules 6. Until then only the old behaviour is possible.

**Tests.** `FixSessionTest.requestsThatAreStillPending...` and `aRequestThatMayHaveBeenAnswered...`, `TraderPortTest.aPortThatTracksRequests...`, `OrderQueryTest`.

**Cost.** One more query for each such snapshot, which reads the queues. An order whose last replace lost its answer cannot be replaced while its session catches up after a logon.
