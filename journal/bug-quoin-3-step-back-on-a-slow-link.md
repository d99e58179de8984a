# quoin-3: a step back let late orders in on a slow link

Found on real processes by a model that tested the clients and connectors. It is what is left of [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md).

**How it showed.** A gateway's bytes took 2 s to reach order management, so orders with 1 s to live expired. Then all nodes' clocks went back by 6 s, and the orders of the next 2 s to arrive traded: 108 of 555 in three rounds.
With no step, none did. It also showed when the step came 0.3 s after the delay began.

**Cause.** The leader moves a batch's deadlines by how far the batch's time, plus its wait on the way, is ahead of the log's. `Transit` forgets a link's quickest message within a second, so a standing queue counts as no wait. The move is short by that wait.

| Option | Outcome |
| --- | --- |
| Never forget. Built in the commit "Try a link that never forgets its quickest message", and reverted | The test's 41 late orders became none. But after a gateway's monotonic clock has stood still for a minute, every later batch seems a minute old, so its orders would expire for as long as the link lasts. `TransitTest` fails for that reason |
| Remember it longer | Not built. It only trades the one fault for the other |
| For each link, count the steps since the gateway's estimate last changed | Not built. If that estimate was too early by about the step, it never changes, and deadlines stay short |
| A batch names the entry that its time goes by, and the leader moves it by `StepBack.since` that entry, as for a stored FIX request | Not built, but the most promising, since it needs no wait at all. The gateway would have to follow each confirmation's steps too, since a slow round trip hides a shorter step from it. That changes every batch, and no time was left to test it |

**Fix.** None of those. Deadlines now go by [a tick](deadline-tick.md) that no step reaches, so nothing is moved and no wait need be known. The batch comes 2 s late, and is refused.
[The date that follows no jump](time-without-jumps.md) already passed the test by itself, but it still follows a step of about a second, which would have shown the same hole.

**Test.** `StandingQueueTest.theyDoSoThroughAStepBack`, with `itsOrdersExpire` as the control, and `DeadlinePropertyTest`.
