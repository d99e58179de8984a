# N7: a broker's clock that goes back can let a delayed batch in

What is left of [K4](bug-k4-delayed-batch-lands.md). **No client of Kafka can keep the batch out.** One case is now repaired unaided.

**What it takes.** A batch is held up on an open connection. Meanwhile its broker is dropped, the others lose synced data, and it cuts its log to match them and leads again.
And its clock is set back by about as long as all that took.

**Proof.** A broker judges a batch by the request, the connection, the producers' state and its clock. It derives that state from its log. A produce request names no leader epoch and no offset,
and no client can close another's connection. After the cut the log is one in which the same request had to be accepted. If the clock too reads what it read then, every input is the same, and so is the answer.
A transaction for each batch would add the coordinator, whose log is not synced and can go back as well. `batches.pml` finds the run with `CUT_LOG OLDEST=0 NO_EXPIRY`.

**What holds.** The batch has committed messages, so no ID gets other content. The leader reads back what it did not write, and raises an alarm at the gap. Kestrel's readers stop there, as does a stock consumer's check of the previous ID.

**Repair.** The likeliest log to take such a batch is one that has lost everything. The next leader used to take the batch for the tail, and so never refilled the IDs before it.
It now deletes the batch and writes the topic again, if no message there is in its place and it still has every ID from the topic's first.

**Open.** A batch that lands behind messages, or in a trimmed topic or a sequel, stays, and stops stock consumers. Going on in a new topic was worked out on paper, and does not help: a stock consumer meets the batch before any closing record.
Deleting through the batch would also delete messages that a consumer may not have read.

**Tests.** `KafkaStaleBrokerTest.aDelayedBatchThatAClock...` was expected to fail until the repair. It lengthens the topic's limit by an hour and does not move a clock: the broker compares only the difference.
The end of `KafkaContinuityTest.aGapThatAppearsBehind...` expects the open case to fail.
