# ferry-5: `add-instrument` fails while the bus is away

Found by a model that tested bus outages on 0.7.0.

**How it showed.** With Kafka down the command failed after 20 s, and on the built-in bus it had not ended after 45 s. Trading went on, and so did `change-tick`.

**Cause.** It registered the cluster's own consumers each time. That matters only before a matching group's first result.

**Fix.** It does so only for a group's first instrument, which still needs the bus.

**Test.** `LifecycleTest.statusTellsDeadFromFrozen...` lists an instrument while its bus has no leader.
