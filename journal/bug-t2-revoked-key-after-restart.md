# T2: a revoked key worked on a replica at every restart, and on one that was cut off

Found by a model that tested the keys of 0.3.0.

**How it showed.** In 6 of 6 restarts of a follower, a revoked admin key downloaded its snapshot. It also had a trader's key revoked.

**Cause.** The port asked the applied state, which after a start is the snapshot's until the replay gets further. The same held for a
revocation that the node had missed while it was down, frozen or cut off.

**First fix.** Requests waited until the node had caught up with a leader, but with no leader for 2 s it went by its own log. So a replica that was cut off
served its streams to a key that had been revoked since, and that key could prepare and force its admission. A ledger that was cut off served the record.
A frozen follower also took the old heartbeats in its socket for news.

**Fix.** A lease. A process serves an outside key only if it has every revocation that is over 2 s old, and `revoke` waits that long before it succeeds.

| Process | How it knows |
| --- | --- |
| A leader | A majority has answered a round of heartbeats that began at a known time |
| A follower | It stamps its answers with its own clock. A heartbeat returns the stamp, less the age of the leader's proof, so a delay only makes it older |
| A ledger | It counts from when it asked any order-management group for the list |

One that cannot tell holds requests and open subscriptions, and refuses within 5 s. The survivor of a lost majority is in the same position, so `restore`, `force-admission`,
`sync` and readings of a ledger use a key that is made from the cluster's secret, which no command prints and whose holder could make any key anyway.

| Option that lost | Why |
| --- | --- |
| Have `revoke` fail until every member has confirmed | It could not succeed beside a dead host, and would miss a removed member that still runs |
| Count from when a heartbeat arrives | It may have waited in a socket. Only a leader of 0.3.0 or earlier, which returns no stamp, is taken that way |
| Have every replica ask order management | More links, and the bus's readers would depend on another group |
| Refuse at once, in place of waiting | A command right after a start would fail by chance |

A new leader also drops what was prepared by a key that its log revokes, which a model that tested the first fix had used to revoke a trader's key.

**A bug from this fix.** A model that tested it ran `restore --key-file`. The ledgers refused the key, the restore took that for an empty record, and a revocation was forgotten.
`restore` and `force-admission` now refuse the option (`RestorePlanTest.aCopyOfAStoredPlan...`). `restart` made the same mistake when it asked what a ledger alone holds, and now fails (`LostGroupTest`).

**A new group vouched too early.** A model found this by reading, and the simulator showed it. A ledger was cut off from `oms-1`, a key was revoked, and a group was added.
Until `setup` had copied the revocations, that group's empty list counted as current, so the ledger would have served the key. A later group's word now counts only once it has its supply cap,
which `setup` gives it after the revocations. `FirstGroupTest.aGroupThatIsNotSetUp...` was seen to fail without that.

**Status and metrics.** A process that could not tell still gave these to any key that it did not know to be revoked, since a good key needs them most when there is no leader.
The two keys cannot be told apart there, so now both are refused, by replicas, gateways and ledgers alike. Commands that have the cluster's secret ask for a status with its key, so they still see an outage.
The price is that Prometheus, under TLS, loses such a process's metrics; `KestrelNodeDown` and `KestrelNoLeader` fire without them. Any key still learns a replica's term, members and whether it leads, which clients need to find a leader.
`aReplicaThatIsCutOffTells...NotEvenItsStatus` failed until then, and `MonitoringTest` covers gateways and ledgers.

**Cost.** `revoke` takes 2.1 s longer, except for a trader's key. With `--key-file`, a replica that has no leader cannot be read or forced, and a ledger cannot be read while no
order-management group has a leader. Gateways and ledgers ask for the list twice a second. Heartbeats are at most 250 ms apart, and they and their answers are up to 10 bytes longer;
other appends and answers, 1 byte.

**Tests.** `OutsideKeysTest` in the simulator, and `SqliteTest` for the ledger.

**Two bugs from hiding the status.** Commands took a process that refused their key for one that was down. `members --key-file` waited in vain for its joiner, and `restart --key-file` stopped
a ledger without asking what it alone held. `MaintenanceTest` and `LostGroupTest` showed them. Both now tell a refusal from silence.
