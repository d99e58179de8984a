# Open: after `Reports lost`, FIX takes pending requests for answered (doors-12)

**Found by** a model that tested the clients and connectors.

**How it shows.** Matching is paused with an order, a replace and a mass cancel on their way, and the firm is away for longer than reports are kept. On its return the order is New, where it should be Pending New.
A second replace of the same OrigClOrdID is taken. A PossResend copy of the mass cancel is refused, and the original is then carried out.

**Cause.** A snapshot does not say which requests still wait for matching. The session cannot tell them from those whose answers were lost, and takes all for the latter.

**Why it is open.** No fix was built, for lack of time. These were weighed on paper:

| Option | Objection |
| --- | --- |
| Treat every such request as pending | One whose answer was lost would block its order's replaces for good |
| Ask for each request's stage before the snapshot | It may be answered in between, by a report that the session then skips |
| Ask after the snapshot, and hold reports meanwhile | Sound, but it must cope with a second loss during the questions |

**Test.** `FixSessionTest.requestsThatAreStillPending...`, which is expected to fail.
