# K16: brokers that were put back from a copy forgot a registered consumer

Found by a model that tested this release on real brokers. **One case is open.**

**How it showed.** The copy was 18 s old. A consumer that had been registered since was gone, with no alarm. Its trades were deleted, and `StreamConsumer.open` registered it again and started at ID 83.

**Cause.** Senders refill only streams, and names were nowhere but in Kafka. [The same fix for the built-in bus](bug-r15-lost-tail-forgets.md) did not cover Kafka, where no node takes the registration.

**Fix.** Under rules 4 a stream's leader logs the names that it reads, with their cursors (`Registry`). When they change it first writes a rising version to the table of names, behind them.
A table whose version is lower than the log's has lost its tail, so the leader registers what is missing before it trims (`Registrar`). Otherwise a missing name has been retired.
Tombstones could not tell that: they are compacted away, and are lost with the same tail.

A reader of a table also went on from its last offset if the table had grown back that far, and missed new rows for up to 30 s. It now starts again on each new connection.

**Open.** A name that no leader has yet seen has no copy. That is a quarter of a second, or as long as the stream's group has no leader or no contact with Kafka. Registering talks only to Kafka,
and must work before the cluster starts, so it cannot wait for the copy.
For the same reason the names that a copy of Kafka does have go back with it: their consumers get repeats, and one that was retired since holds the trim again, where `status` names it.

**Cost.** One log entry for each stream every 5 s while its cursors move, one for each change of names, and one for each fence.

**Tests.** In `KafkaHazardTest`: `aNameThatKafkaHasLostIsPutBack...`, whose end expects the open case to fail, and `aTableThatHasLostItsTail...`. `KafkaClusterTest.aGroupRemembersThroughASnapshot...`.
