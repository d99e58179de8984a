# truss-6 (open): `consumed_id` passes a consumer after a restore that loses data

Found by a model that tested the operator's tools. On Kafka, `consumed_id` was the start of the new generation, although a consumer had committed nothing. Its messages were still in the closed topic, and `TRIM WAITS FOR` named it.

**Cause.** `Publisher.consumedId` goes by the sender's trim point if that is a generation's founding. The fix of shelf-5 covered only restores that lose nothing.

**What to try.** No fix was built. The publisher could report what it has heard of the consumers there too, once it is shown that nothing which waits for this number would then wait for ever on a stream without messages.

**Test.** `KafkaClusterTest.norDoesOneThatLosesData`, an expected failure.
