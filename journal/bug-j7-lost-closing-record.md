# J7: a stock consumer waited for ever in an old topic

Listed by the model that fixed [K23](bug-k21-k22-k23-two-losses-at-once.md).

**How it showed.** A restored sender closes its topic after ID 100, and goes on in a new one. Kafka then loses the closing record. The next leader publishes through ID 300, and a stock consumer stays at 100 with no error.

**Cause.** Only that record tells it to move, and it was written once. A consumer whose lost offset lies just past the record waited too.

**Fix.** Every 5 s the leader looks at the end of each earlier topic (`ClosedTopics`). It adds a closing record unless the last two records are such, and also if a named consumer's offset is the topic's end.
The second record is for a running consumer whose position is just past the first and was never committed. A topic that has a sequel takes no more messages, so these writes need no fence, and `verify` accepts a closing record wherever it lands.

**Not chosen.** Closing earlier topics at each fence would cost a transaction for each, and help only at the next election.

**Cost.** A connection and a few requests for each closed topic every 5 s, until the operator deletes it.

**Tests.** The two that begin `aStockConsumerIsSentOnAlthough` in `KafkaLostTailTest`. The first was expected to fail until now.
The second passed without the look at consumers' offsets, since two closing records came anyway. It now moves the offset three times, and fails without that look.
