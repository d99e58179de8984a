# A gateway that had sent watchers away cancelled healthy traders' orders

Found by a model that tested the gateway. After a starved gateway had sent 12 watchers away, it ended each new cancel-on-disconnect session as `gateway_lost` after 5 s.

**Cause.** `Session.sendAway` scheduled a logout for every session, but a watcher has no login. `Lease` counted its holders, so the count fell below the truth for good, and the lease was no longer renewed.

**Fix.** Only a session that has sent a login schedules a logout. `Lease` holds the set of its sessions in place of a count, so a stray logout could not harm another.

**Test.** `SlowGatewayTest.watchersThatWereSentAwayCostNoLaterTraderItsOrders`.

**Cost.** An entry in a set for each session.
