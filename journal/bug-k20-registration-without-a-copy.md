# K20: a name that was registered again had no copy of its own

Found by a model that tested this release. Its script was lost, and another model found these causes by reading, and showed the first on a real broker.

**How it showed.** A name was retired and registered again between two of a leader's looks. Kafka then lost the registration but not the retirement, and the name stayed gone.

**Cause.** [The leader's copy](bug-k16-lost-tail-forgets-a-consumer.md) went by names and cursors, and neither had changed. `register-consumer` waited only until the leader showed the name,
which it did from before the retirement. If Kafka lost a name while the command waited, it said so only after the whole trim margin. `repair-bus` did not wait for the names that it took from a backup.

**Fix.** Once it has logged the names, the leader writes to their table the offset up to which it has read them. A name whose row lies beyond that is new, whatever its cursor.
Both commands wait for that offset to pass the name's row (`NameCopy`), as the Java client does, and fail as soon as the name has gone. A command that has waited out the margin raises the offset itself.

**Left open in 0.4.0.** A retirement that is lost with a tail of the table of names is undone: the name holds the trim again, and `status` shows it. That table is synced, so a power cut does not do this.
The leader could retire every name that its log lacks, but a name that was registered after the loss looks the same, and retiring that one would lose its messages. It was not built.

**Cost.** One more row for each registration, and two more reads in each of the leader's rounds.

**Tests.** `KafkaHazardTest.aNameThatIsRetiredAndRegisteredBetweenTwoLooks...`, whose end expects the open case to fail, and `KafkaCursorTest.aConsumerOpensOnlyOnce...`.
`KafkaClusterTest.aNameThatIsConfirmedByTheMargin...` has the command with no leader.

## Since 0.4.0

Closed: [the sender's log owns the names](kafka-consumers.md), so a retirement is no longer told from a loss by guessing. The old test failed on the old code once its mark was taken off, and its check is now in `KafkaLostNamesTest`.
