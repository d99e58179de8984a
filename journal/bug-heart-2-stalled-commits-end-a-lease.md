# heart-2: while order management could not commit, a live gateway lost its lease

**Fixed.** Found on real processes by a model that tested the core.

**How it showed.** Both followers' disks hung for 12 s under load, and the leader stayed. An idle trader was then closed with `gateway_lost`, and its quote was cancelled. An outage of order management is to count for at most 1 s of a lease's 5.

**Cause.** That limit is on one entry's step of time, and a stalled leader goes on logging ticks. A gateway with a full window sends one renewal as a call, and waits for its answer.

**Fix.** Once a leader has committed nothing for a second, each of its ticks adds its 250 ms to every lease that has not run out. A first version renewed them, which was [pulse-2](bug-pulse-2-stalls-keep-a-dead-lease.md). It logs those even when it has no room for input. This needs rules 6.

| Not built | Why not |
| --- | --- |
| No ticks in a stall | Other gateways' renewals move the clock just as well |
| The gateway calls again without an answer | It has 64 calls in flight, shared with queries, so a stall of 32 s would still do it |

**Cost.** A gateway that dies in a stall, or just before one, is noticed up to 4 s after the stall ends.

**Test.** `StalledCommitsTest`.
