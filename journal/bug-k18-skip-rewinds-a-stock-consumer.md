# K18: skip-consumer sent a stock consumer back to the topic's start

Suspected by a model that read the fixes for Kafka, and shown on real brokers by the test below.

**How it showed.** The consumer's group got offset 0, so it read everything before the gap again. With the group running, the command failed with Kafka's `UnknownMemberIdException`.

**Cause.** A commit takes its offset from what the same process has read, and the command has read nothing.

**Fix.** It then searches for the offset. Kafka lets only a running group's members commit for it, so the command says to stop them.

**Test.** `KafkaCursorTest.aStockConsumerIsSkippedTo...`.
