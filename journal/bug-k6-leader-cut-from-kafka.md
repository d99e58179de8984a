# K6: a leader that was cut from Kafka alone never gave way

Found by a model that tested release 0.3.0 on real brokers.

**How it showed.** 30 s after the cut it still led, with 142 of 6,412 results published, although its followers reached Kafka.

**Cause.** Kafka's receiver and source always said that the bus was in sight.

**Fix.** Every node already asks each broker four times a second. It now reports those that it does not hear (`Hearing`), and the existing rule hands over
to a member that misses strictly fewer. One flag for all of Kafka would not tell a leader that misses every broker from a follower that misses one.

A leader misses a broker after three rounds. A follower doubts it after two, and for 3 s more, so that a broker's own death or pause moves no leader.

A node that has never heard Kafka knows no broker, and reports "Kafka". A model that read the fix saw that this did not count as more than a follower's one broker. It now does.

**Cost.** A leader also gives way, once, over a broker that leads nothing, or if it started while all of Kafka was away. Releases up to 0.3.0 report no broker, so during an upgrade an outage of Kafka can cause one needless handover.

**Tests.** `HearingTest`, and the end of `KafkaStaleBrokerTest.aBrokerThatLeadsNothingAndCannotBeReachedIsNamedAndHoldsNoTrim`.
