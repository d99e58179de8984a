# K15: a late deletion takes unread messages from a topic that has been made again

Suspected by a model that read the fixes for Kafka, and shown on real brokers by the test below.

**How it shows.** A publisher's request to delete old records is held up. An operator deletes the topic and runs `repair-bus`, and the new topic, led by the same broker, grows past the request's offset.
The request then arrives, and deletes messages that a named consumer has not read.

**Cause.** `DeleteRecords` names a topic by its name, and an offset. It has no topic ID, leader epoch or time, so no broker can tell that it is late.

| Option | Why not |
| --- | --- |
| Check the topic's ID just before | The request is late after the check |
| Delete by `retention.ms` | It deletes what has not been read |
| Start the new topic at the old one's start offset | Kafka gives out offsets only to records, so it takes a filler for every message that the stream has ever had |

Three ways to have the broker refuse a late request were tried on Kafka 4.4:

| Tried | Result |
| --- | --- |
| A request whose own timeout has run out | It is answered `REQUEST_TIMED_OUT`, and the records are deleted all the same |
| An empty `cleanup.policy`, for a new topic's first ten minutes | The records are deleted |
| `cleanup.policy=compact` for that time | The deletion is refused, but so is a record without a key. Keys would change what every consumer reads, and earlier releases do not publish to such a topic |

**What holds.** The consumer gets an error and keeps its cursor. The nodes trim only what every name has committed, so they still have the messages: delete the topic and run `repair-bus` once more.
A broker closes an idle connection after ten minutes, which ends the request.

**Test.** `KafkaHazardTest.aLateDeletionTakesMessagesFromANewTopic...` checks what holds, and expects the read to fail.

## Since 0.4.0

Closed: a repair [moves to a topic of another name](kafka-offsets.md), which the request cannot reach. The old test's read failed on the old code, and passes as `KafkaLostTailTest.aLateDeletion...`.
