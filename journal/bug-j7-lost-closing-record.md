# J7: a stock consumer waits for ever in an old topic

**Open.** Listed by the model that fixed [K23](bug-k21-k22-k23-two-losses-at-once.md).

**How it shows.** A restored sender closes its topic after ID 100, and goes on in a new one. Kafka then loses the closing record. The next leader publishes through ID 300, and a stock consumer stays at 100 with no error.

**Cause.** Only that record tells it to move, and it is written once. A consumer whose lost offset lies just past the record waits too.

**No fix was tried.** Each fence could close earlier topics again, at the cost of a transaction for each. That would help only at the next election, and not a consumer that is past the record.

**Test.** `KafkaLostTailTest.aStockConsumerIsSentOnAlthoughKafkaLostTheClosingRecord`, expected to fail.
