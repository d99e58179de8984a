# N7: a broker's clock that goes back can let a delayed batch in

What is left of [K4](bug-k4-delayed-batch-lands.md). **It cannot be fixed** by a client of Kafka.

**What it takes.** A batch is held up on an open connection. Meanwhile its broker is dropped, the others lose synced data, and it cuts its log to match them and leads again.
And its clock is set back by about as long as all that took.

**Proof.** A broker judges a batch by the request, the connection, the producers' state and its clock. It derives that state from its log. A produce request names no leader epoch and no offset,
and no client can close another's connection. After the cut the log is one in which the same request had to be accepted. If the clock too reads what it read then, every input is the same, and so is the answer.
A transaction for each batch would add the coordinator, whose log is not synced and can go back as well. `batches.pml` finds the run with `CUT_LOG OLDEST=0 NO_EXPIRY`.

**What holds.** The batch has committed messages, so no ID gets other content. The leader reads back what it did not write, and raises an alarm at the gap. Kestrel's readers stop there, as does a stock consumer's check of the previous ID.

**Test.** `KafkaStaleBrokerTest.aDelayedBatchThatAClockWhichWentBackLetsIn...` asserts the alarm, and expects the refusal to fail. It lengthens the topic's limit by an hour and does not move a clock: the broker compares only the difference.
