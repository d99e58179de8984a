# K7: after a lost tail, trades were published again before their results

Found by a model that tested release 0.3.0 on real brokers.

**How it showed.** Matching came back later than order management. The results ended at ID 2,221, and 223 refilled trades were of later ones.

**Cause.** `Holdback` was left out on Kafka, because order management reads only what Kafka holds. That forgot that Kafka can lose it afterwards.

**Fix.** Trades pass `Holdback` on both buses. Kafka's reader says how far the topic reaches, for as long as its connection and leader epoch last and its last answer is under 3 s old.

**Cost.** Each trade is decoded once more, as on the built-in bus. Trades wait while the results' topic cannot be read.

A model that tested this fix found a stall that it brought. If a results topic was empty and its matching group had trimmed everything and was idle, one kept trade of that group
held back its whole trades stream. Only the sender can tell such a topic from one that is about to be refilled. So a publisher that finds its topic behind its trim point
now writes that point to `positions` (`GoneMark`), and trades do not wait for results up to it. Order management reads the row only while the topic lacks what it has applied.

**Tests.** `KafkaClusterTest.lostTradesAreNotPublishedAgainBeforeTheirResults` and `KafkaBusTest.aSourceSaysThatNothingIsToCome...`.
