# Probes were timed by a field that was never set

**Found by** CI, in which 82 tests failed on 79539905. No release had it.

**How it showed.** Fresh orders with a deadline were answered `expired`, or cancelled by matching, on a healthy cluster.

**Cause.** [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md) has each probe carry its sender's monotonic clock, from which a node learns the least delay of that link.
To save a reading of the clock, 79539905 took the probe's arrival from `CallerSession.heardNs`. The port sets that only for callers from outside the cluster. For gateways and nodes it stayed 0.
The least delay then seemed to be short by the whole reading of the node's clock, and every batch seemed to have waited so long.

**Wrong guess.** We took the field's name for its meaning, made it public, and wrote a comment that said so. The commit was handed in when only the linters had passed on it.

**Fix.** The port already reads the clock for every frame, of any caller. It now hands that time to the node with the message, and the field is private to the port again.

**Cost.** None: no further reading of the clock.

**Tests.** Many show it, such as `ClocksInOutagesTest` and `DefaultsUnderFaultsTest`, which failed on 79539905. `ReplayTest` fails with the further readings, and `FirstBatchTest` without the probes' clock. All are unchanged.
