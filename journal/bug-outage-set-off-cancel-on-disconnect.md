# An outage of 3 s set off cancel-on-disconnect

Seen on real processes by a model that checked 0.6.0's promises from outside. Order management served nothing for some seconds, and a live trader at a live gateway lost its protected orders. The manual says that such an outage counts for at most 1 s.

**Cause.** A gateway that has seen no leader for 3 s closes its sessions, since it may be the one that is cut off. Each close queued a disconnect, which the group applied on its return, ahead of the trader's new logon.

**Fix.** Such a close is now like [being sent away](bug-o3-frozen-trader-with-a-backlog.md): the disconnect waits for a lease's time, 5 s. Only time with a leader in sight counts, since nobody can log on without one.
That holds whenever a gateway closes all of a group's sessions, also when it loses their reports. If the gateway is the one that is cut off, its lease lapses as before.

| Other option | Why not |
| --- | --- |
| Keep the sessions open | A cut-off gateway would hold its traders until its lease had lapsed, and they would lose their orders |
| Wait 5 s from the close | An outage of 8 s would cancel as before |
| Send no disconnect | The loop's other sessions renew the lease, so the orders of a trader that never returns would stay |

**Cost.** A trader that dies during such an outage keeps its orders for 5 s after it, as if its gateway had died. Matching still cancels them after 15 s of outage.

**Test.** `CutOffGatewayTest.anOutageOfOrderManagementCancelsOnlyForATraderWhoDoesNotReturn`.
