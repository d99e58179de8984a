# After a restore on Kafka, `consumed_id` passes a consumer (shelf-5)

**Open.** Found by a model that tested the fixes to the record and to Kafka. No fix was tried, for lack of time.

**How it shows.** A consumer has committed nothing, but after a restore `status` gives the backup's last ID as `consumed_id`. The consumer can still read everything, unless an operator goes by that number and deletes the closed topic.

**Cause, from reading.** `Publisher.consumedId` and `StatusSurvey` take the greater of the consumers' ID and the sender's trim point, which the restore has moved to the end.

**To try.** Report the consumers' own least ID wherever it is known.

**Test.** `KafkaClusterTest.aRestoreCountsNothingAsConsumed...` is expected to fail.
