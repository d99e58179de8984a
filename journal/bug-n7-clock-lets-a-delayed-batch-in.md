# N7: a broker's clock that goes back can let a delayed batch in

What is left of [K4](bug-k4-delayed-batch-lands.md). **No client of Kafka can keep the batch out.** The stream is repaired unaided, and since 0.7.0 the manual's consumer passes over the batch, as Kestrel's readers do.

**What it takes.** A batch is held up on an open connection. Meanwhile its broker is dropped, the others lose synced data, and it cuts its log to match them and leads again.
And its clock is set back by about as long as all that took.

**Proof.** A broker judges a batch by the request, the connection, the producers' state and its clock. It derives that state from its log. A produce request names no leader epoch and no offset,
and no client can close another's connection. After the cut the log is one in which the same request had to be accepted. If the clock too reads what it read then, every input is the same, and so is the answer.
A transaction for each batch would add the coordinator, whose log is not synced and can go back as well. `batches.pml` finds the run with `CUT_LOG OLDEST=0 NO_EXPIRY`.

**What holds.** The batch has committed messages, so no ID gets other content. The leader reads back what it did not write, and raises an alarm at the gap. A stock consumer's check of the previous ID fails there.

**Repair.** In a log that had lost everything, the next leader took the batch for the tail, and never refilled the IDs before it. In a trimmed topic, readers were even told that those had been trimmed.

| The batch lands | The leader |
| --- | --- |
| In a log with no message in its place | Deletes it and writes again, if it still has those IDs and earlier ones. The first fix did that only in a first topic that had never been trimmed |
| In such a sequel, while its forerunners count | Deletes the topic, by its ID. The next fence meets the forerunner's closing record, and makes it again. Deleting records would tell readers that the forerunners have gone |
| Behind messages | Writes on behind it, as before, and Kestrel's readers find their place. It now also moves the offset of a named stock consumer that has stopped at the batch |

**Left open in 0.6.0.** A running stock consumer has the batch within milliseconds, before any leader can act. A new topic does not help, since the batch lies before any closing record.
Deleting through the batch would also delete messages that a consumer may not have read.

**Cost.** A fence reads more only if the last batch is out of place. A sweep asks once more for the log's start for each outside consumer.

**Tests.** `KafkaStaleBrokerTest.aDelayedBatchThatAClock...` was expected to fail until the repair. It lengthens the topic's limit by an hour and does not move a clock: the broker compares only the difference.
Three tests of `KafkaContinuityTest`, from `readersGetPastADelayedBatch...` on, write such a batch themselves, and failed before the repair.

## Readers pass over it

**The proof above is too narrow.** It shows that the batch cannot be kept out of the log, and not that it must be seen. Each batch could have a transaction and an epoch of its own, and be committed only once its offset had been checked.
A delayed batch would then never be committed. [Transactions](kafka.md) were measured at three times the wait for each trade, so that was not built, for a fault that needs Kafka to lose synced data while its clock goes back.

**Fix.** The manual's consumer takes only the record that follows its last ID. It passes over one that is ahead, and fails only if the gap lasts.
It must then commit the offset after the last record that it has handled. Kafka's automatic commit would lie behind the batch, and the IDs in the gap would count as read.

Reading `TopicReader` for the same fault showed a wrong answer. If the batch was all that a trimmed topic had, a reader was told that the IDs before it had been trimmed, until a leader had deleted the batch.
A batch names the offset that it was meant for, so the reader now says that the topic lacks those IDs.

**What is left.** The topic can still hold the batch out of place, with the alarm `topic_broken` until it is trimmed. A consumer that was written after an earlier manual stops there once, and one that checks no IDs handles those messages early and twice.

**Tests.** `ManualConsumer` is the manual's loop. It reads every ID once in `KafkaContinuityTest.aGapThatAppearsBehind...`, where the earlier loop was expected to fail, and in `theManualsConsumerCommitsNothingPast...`.
`aDelayedBatchIsNotTakenForTheTailOfATrimmedTopic...` has the reader's answer.
