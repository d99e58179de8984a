# truss-6: `consumed_id` passed a consumer after a restore that loses data

**Fixed.** Found by a model that tested the operator's tools. On Kafka, `consumed_id` was the start of the new generation, although a consumer had committed nothing. Its messages were still in the closed topic, and `TRIM WAITS FOR` named it.

**Cause.** `Publisher.consumedId` went by the sender's trim point if that was a generation's founding. The fix of shelf-5 covered only restores that lose nothing.

**Fix.** On Kafka the number comes only from what the leader has heard of the consumers. If they have all that the topics hold, and the sender is at a founding, it is the founding, since no message lies between.

| Other option | Why not |
| --- | --- |
| Only delete the clause about foundings | By reading: on a stream with no message since the restore, the consumers stay at the old tail while `published_id` is the founding. The shipped alert for a stalled consumer compares those two, and would fire until the first trade |

**Test.** `KafkaClusterTest.norDoesOneThatLosesData` was an expected failure. It now also asks that streams whose consumers have read everything show as consumed.
