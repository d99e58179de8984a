# K12: one repeated record misled every search by ID

Suspected from reading, and shown on real brokers by a model that tested release 0.3.0. A model that tested the first fix showed the rest.

**How it showed.** A consumer had committed ID 50 of 779, and a copy of ID 10 was written to the idle topic. 16 s later the topic had no records, and there was no alarm.
The first fix covered only the deletion. With 200 copies at the tail of 841 trades:

- an expired stock offset of ID 250 was put back at the topic's end, and its consumer got 842 next;
- a reader was told that IDs 742 to 841 were missing, and `skip-consumer` skipped them;
- a cursor fell from 841 to 200;
- the publisher took ID 200 for the tail, and stopped.

**Cause.** `Probe` took a topic's last record for its tail, and found an ID by a binary search, which assumes that IDs rise.

**Fix.** A batch's last record now names the offset at which it was meant to land. If it lies there, its publisher knew all that came before, so no earlier message has a later ID.
A copy fails that test even if it has the headers. `Probe` searches among such batches alone, and reads on from one along the chain of IDs and checksums. That takes in a batch that landed
behind a stranger's record, and passes over copies and other streams' records. A search costs what it did, and one read of the strange records that it meets.

| Option | Why not |
| --- | --- |
| Search only what the publisher's watch has found sound, as the first fix did | That ends at the first fault, and is up to 5 s behind. Every failover would read the rest |
| Bound the IDs in a range by its number of offsets | A skip and a run of copies can cancel, and each run of markers costs a search |
| Ask the partition which producers have had a marker | It forgets a producer after a day |

**Left open in 0.4.0.** Batches of releases up to 0.3.0 name no offset. One counts if it has its publisher's header, unless the partition knows its producer for a stranger. That cannot tell
a copy of such a record which keeps the header and was written in a transaction, or over a day ago. Telling those would mean reading an upgraded topic whole before each fence.
So past the sound part the deletion still reads every record.

**Cost.** 24 more bytes in each batch.

**Tests.** `KafkaSearchTest`, whose last check is the open case and is expected to fail, and `KafkaContinuityTest.anOldRecordThatIsWrittenAgainDoesNotMisleadTheDeletion`.

## Since 0.4.0

Closed. The test for a stranger is turned round: an earlier release's batch counts only if its producer ID is that of the topic's first message, or the one that the fencing leader has itself.
Kafka gives neither to anyone else, and they are read from the records, so nothing expires. Any other batch counts only if it continues the chain. The old check failed on the old code, with a tail of 10 for 300.

The test's copier used the publisher's own transactional ID, and so was the publisher as far as Kafka goes. It now has its own. A program that takes the stream's transactional ID fences its leader, and is outside the promise.

Trusting old headers only below the offset that the watch has found sound was turned down: every search would need `positions`, and a topic without that row would be read whole before its first fence.
The cost here is such a read of the part that a 0.3.0 publisher wrote after it had had to change its producer ID, until that part is deleted.
