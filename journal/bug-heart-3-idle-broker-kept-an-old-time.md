# heart-3: a deadline grew by a step of the clocks

Found on real processes by a model that tested the core.

**How it showed.** All clocks were set back by 60 s. Ten seconds later a broker sent an order with 1 s to live, which traded after 6 s. After a step forward, it was refused as `expired` at once.

**Cause.** A gateway learns the log's time only from confirmations. Traders' leases bring two a second, but a broker holds none.

**First fix.** A loop with a broker sends those renewals too. That left every order that a gateway took between a step back and its next confirmation, or that it still held.

**Second fix.** Whoever learns of a step moves the deadlines that it holds (`StepBack`).

- Each batch says which time its deadlines go by. If that is 50 ms ahead of the log's, the leader moves them before it logs them. So no state machine changes, and a timely order is not refused.
- A gateway whose estimate falls moves those in its window, its backlogs and its FIX sessions.
- A wait in the leader's socket would hide as much of the step. So a batch also has the gateway's monotonic clock, from which the leader works out that wait (`Transit`).
- Blocks of orders have the same, which closes the rest of [pulse-4](bug-pulse-4-quiet-step-back.md) at matching.

| Option, not built | Why not |
| --- | --- |
| The state machine counts steps back, and each batch names a count | The log does not show a step that is shorter than the gap between two entries |
| Count a batch's wait from when the socket was last empty, as gateways do | After any pause of the leader, fresh orders would be refused |
| Reuse `TraderClock` for that wait | It hardly forgets. If a host's monotonic clock stood still, all its orders would expire for as long as the link lasted |

**Cost.** Two small entries a second for each loop with an idle broker. Up to 16 bytes for each batch and 10 for each block of orders, on the wire only, and a few readings of the clock.
A deadline in Unix time is moved too if it is in flight, and the record of requests shows the moved one.

**Third fix.** A FIX request that was stored and never entered kept its deadline for the next logon. The second fix took it for late if that was beyond a fresh order's, which caused
[plugs-6](bug-plugs-6-shorter-deadline-expires-a-stored-request.md) and missed a step about as long as the firm's absence. We had thought that this needs a steady clock which all gateways share. The members have one.

- Each member notes where the log's time fell behind its monotonic clock (`StepsBack`), and each confirmation lists those steps and names its entry.
- A request is stored with that entry's index and the time at which it came. Any gateway moves its deadline by the steps since.
- A leader that has restarted has seen only a part of a step. So a request that seems to come from the future is late. Any other can then be late by that part, as in [cluster-3](bug-cluster-3-4-5-clocks-in-outages.md).

The firm's SendingTimes would have been a cheaper witness, but one wrong clock must refuse no order. It costs about 6 bytes in each confirmation and 7 in each stored request that is unanswered.

**Fourth fix.** No earlier batch showed how long a link's first ones had waited, as after each change of leader, so they counted as prompt. The probes on every link now carry the sender's monotonic clock too, and one is answered before any batch is sent.
Each is about 6 bytes longer. The wait is still understated by the delay of the quickest reading, as the manual says of traders' clocks.

**Tests.** `BrokerSessionsTest.soDoesOneThatIsSentRightAfterAStepBack`, which was expected to fail. In the simulator's `DeadlinesTest`, `aStepBackThatTheGatewayHasMissedLengthensNoDeadline` let 998 late orders rest
without the leader's part and 969 without the gateway's, and `norDoesOneOfMatchingThatOrderManagementHasMissed` fails without matching's. The third fix has `StepsBackTest` and two tests in `TraderPortTest`, which replace two of `FixSessionTest` that had no members. `FirstBatchTest` fails without the fourth.
When `LogClock.carryOver` returns the stored time unchanged, both tests in `TraderPortTest` fail: the three cases with a step after the storing are 6 s too long, and the request from the future has 58 s left.
No test steps the clocks under a real FIX session, so the line in `FixConnection` that joins the two halves has none.

**The probes' first version** read the clock once more at each end. A slow simulated node pays for each reading, and both cases of `ReplayTest.theElectionWaitsForAFollowersReplayAndOutputFollowsItAtOnce` missed their limits. The second version [expired fresh orders](bug-ci-probes-read-a-time-that-was-never-set.md). Now the sender uses the time of its turn, and the node the time at which its port took the frame. The test is unchanged.
