# After a restore on Kafka, `consumed_id` passes a consumer (shelf-5)

Found by a model that tested the fixes to the record and to Kafka.

**How it shows.** A consumer has committed nothing, but after a restore `status` gives the backup's last ID as `consumed_id`. The consumer can still read everything, unless an operator goes by that number and deletes the closed topic.

**Cause.** `Publisher`, `Route` and `StatusSurvey` each took the greater of the consumers' ID and the sender's trim point, which the restore has moved to the end.

**Fix.** Only the publisher decides, and on Kafka it goes by what it has heard of the consumers. Capping the number in `status` by the listed consumers would have left it wrong in the metric, and while Kafka is away.

**Cost.** On Kafka the number is 0 from an election until the new leader has heard from Kafka.

**Test.** `KafkaClusterTest.aRestoreCountsNothingAsConsumed...`, which was an expected failure.
