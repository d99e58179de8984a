# K7: after a lost tail, trades were published again before their results

Found by a model that tested release 0.3.0 on real brokers.

**How it showed.** Matching came back later than order management. The results ended at ID 2,221, and 223 refilled trades were of later ones.

**Cause.** `Holdback` was left out on Kafka, because order management reads only what Kafka holds. That forgot that Kafka can lose it afterwards.

**Fix.** Trades pass `Holdback` on both buses. Kafka's reader says how far the topic reaches, for as long as its connection and leader epoch last and its last answer is under 3 s old.

**Cost.** Each trade is decoded once more, as on the built-in bus. Trades wait while the results' topic cannot be read.

**Open.** A model that tested this fix found a stall that it brought. If a results topic is empty and its matching group has trimmed everything and is idle, one kept trade of that group
holds back its whole trades stream. The reader cannot tell that topic from one that is about to be refilled. No fix has been tried, and there is no test yet.

**Test.** `KafkaClusterTest.lostTradesAreNotPublishedAgainBeforeTheirResults`.
