# K16: brokers that were put back from a copy forgot a registered consumer

Found by a model that tested this release on real brokers.

**How it showed.** The copy was 18 s old. A consumer that had been registered since was gone, with no alarm. Its trades were deleted, and `StreamConsumer.open` registered it again and started at ID 83.

**Cause.** Senders refill only streams, and names were nowhere but in Kafka. [The same fix for the built-in bus](bug-r15-lost-tail-forgets.md) did not cover Kafka, where no node takes the registration.

**Fix.** Under rules 4 a stream's leader logs the names that it reads, with their cursors (`Registry`). When they change it first writes a rising version to the table of names, behind them.
A table whose version is lower than the log's has lost its tail, so the leader registers what is missing before it trims (`Registrar`). Otherwise a missing name has been retired.
A model that tested this put back a copy in which a name still had its last holder's position, which moved the new holder forward. So a cursor that goes back raises the version too, and is put back.
Tombstones could not tell that: they are compacted away, and are lost with the same tail.

A reader of a table also went on from its last offset if the table had grown back that far, and missed new rows for up to 30 s. It now starts again on each new connection.

`register-consumer` returns once the leader shows the name, which it does only after logging it, or once Kafka still has it after the trim margin, as on the built-in bus.

`StreamConsumer` talks only to Kafka, so it waits for [the leader's word in the table](bug-k20-registration-without-a-copy.md), and refuses to open if none comes in 30 s.

**Left open in 0.4.0.** Nothing waits in a bare `Bus.call(Register)`, which the setup needs before there is any leader. Nor does the Java client on a stream whose table shows no leader under rules 4, which may be an earlier release's.
It also believes what Kafka says of a name that it still has, until the leader is back. Other names go back with a copy of Kafka: their consumers get repeats, and one that was retired since holds the trim again, where `status` names it.

**Cost.** `register-consumer` takes `trim_margin_ms` while the stream is not being published, and the Java client cannot then open under a new name by itself. One log entry for each stream every 5 s while its cursors move, one for each change of names, and one for each fence.

**Tests.** In `KafkaHazardTest`: `aNameThatKafkaHasLostIsPutBack...`, whose end expects the open case to fail, and `aTableThatHasLostItsTail...`. `KafkaClusterTest.aGroupRemembersThroughASnapshot...`.

## Since 0.4.0

Closed: [the sender's log owns the names](kafka-consumers.md), so no call is answered before the log has it, and a consumer opens only on names that a leader has confirmed.
The old test failed on the old code once its mark was taken off. `KafkaLostNamesTest` has both cases.
