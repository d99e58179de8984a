# A refused skip moved a cursor, and a reset missed a closed topic

Two leads from a model that tested the topics and read the code. Both showed on real brokers.

| Showed | Cause | Test, seen to fail |
| --- | --- | --- |
| A skip was refused because the stock consumer ran, yet its cursor went from 0 to 50, which frees those messages for deletion | The row was written before the offset that Kafka refuses. An earlier test missed it, since a stock consumer's own commit outranks the row | `KafkaCursorTest.aRefusedSkipMovesNoConsumer...` |
| After a reset to ID 50 in a closed topic, the new group had an offset only in the current topic, which starts at ID 101 | The offset was looked up only there | `KafkaLivesTest.aResetIntoAClosedTopic...` |

**Fix.** Whoever moves another consumer goes through `Consumers.move`. It sets the offset in the topic that has the next message, then in the current one, and writes the row last.

The reset skipped nothing in silence: the cursor was right, and a consumer on the wrong topic fails its check of the previous ID. It must still be given the closed topic.

**Cost.** A few more requests for each skip or reset.
