# topics-1: the first deletion after a restore cut off a consumer in the closed topic

Found by a model that tested Kafka's topics.

**How it showed.** After a restore that lost nothing, `risk` had committed ID 20 of 34, and the stream went on in a new topic. Twelve seconds after
`confirm-consumers` the trim point was 34, and `poll` threw `RangeUnavailableException`, although the closed topic still had every message.

**Cause.** `TopicKeeper.deleteBefore` looked for ID 20 in the new topic, and got the offset of its first message. That is above 0, since the fence's records come first,
so those were deleted. `TopicSeries` takes any deletion from a topic to mean that its forerunners are trimmed. A forced admission makes the same move.

**Fix.** Nothing is deleted from a topic until the message that must be kept is in that topic. This replaces the case for ID 0, which is the same rule for a first topic.

**Test.** `KafkaLivesTest.aSequelIsKeptWholeWhileAConsumerIsInTheClosedTopic` failed without the fix, with a trim point of 100 and a consumer at 50.

**Cost.** None.
