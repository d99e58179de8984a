# witness-1, warden-3, warden-4: the venue's own fault set off cancel-on-disconnect

Found by a model that checked a record of clients against the promises (witness-1), and by one that tested keys and institutions' sessions.

| Bug | How it showed | Cause |
| --- | --- | --- |
| witness-1 | A WebSocket trader with `early` logged on again, got `unavailable`, and lost its orders | An early answer reached the port before it had answered the logon, and threw. A failed session was logged out at once |
| warden-3 | A FIX firm gave up after 2.4 silent intervals in an outage of order management, and lost its orders | A Heartbeat waits for the save of its number. The firm's close counted as leaving |
| warden-4 | A trader that was sent away returned at once, and lost its orders | Its login was held back with the batches, the 5 s ran on, and the logout then overtook it as a call |

**The common cause.** Logging out at once was the default, and three callers asked for an exception by `closeForReturn`. Over a dozen other places closed a session as `unavailable`.

**Fix.** `Logout` now decides for every end of a session, and no caller chooses. The trader gets a grace period if the cause is `unavailable`, if its logon had no answer yet, or if the gateway had been silent.
`GracePeriods` counts the 5 s by confirmed batches, which is the way that a login takes. The logout at its end stays in the batches. Early answers wait until the port has answered the logon.

Looking for the same mistake found three more, which the rule covers:

- A gateway that pauses for a second is left by the Java client. When it woke, it read that close first, and cancelled.
- A logon that timed out in a hold was applied later, inherited the protection, and was logged out in the same batch.
- An exception in a text connection's pipeline was put down to the trader, as `malformed`.

A fourth needed rules 8. If a gateway died in a hold, its lease ran out while its traders' logins waited at other gateways. A held login now also goes in the `Tick` that renews the lease, and order management takes it from there if the account has protected orders.
We first put the logins ahead of the departures in that call. A trader that had left and logged on again would then have kept its orders.

| Option | Result |
| --- | --- |
| Reserve FIX sequence numbers for Heartbeats | Not built. A successor would have to skip them all, and the gateway sends sessions away after 3 s without a leader anyway |
| Stop the 5 s while `Lease.isHeldUp` | Not built. That notices a hold only after 2 s, which would have been counted |
| Stop all leases during a hold | Not built. A dead gateway's orders must go after 5 s if their traders do not return |
| Exempt a WebSocket Close or a FIX Logout from the grace period | Dropped. Libraries send those when they time out, too |

**What is left** (parley-3, found by a model that tested this fix). A gateway that alone is cut off sends its traders away after 3 s, and its lease ends 2 s later. Order management cannot tell it from a dead one, whose orders must go after 5 s.
Sending traders away sooner would do so in every slow failover. We changed nothing, and the manual now says it.

**Cost.** A trader that really leaves within 2 s of a gateway's silence, or before its logon is answered, has its orders cancelled 5 s later than before. One that was sent away and never returns keeps them for as long as requests are held back.
A grace period may last up to 0.6 s longer than 5 s, since it ends at a confirmation. Nothing is added to an order's path, apart from one store for each FIX message.

**Test.** `GracePeriodTest`, in the simulator. That has no FIX port, so the count of a FIX session's silence was checked only on real processes, with the finder's script.
