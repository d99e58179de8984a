# hinge-2: a feed without subscribers was ready while it could not see matching

Found on real processes by a model that tested the clients and connectors.

**How it showed.** With matching frozen for 13 s, `/ready` of a fresh feed gave 200. A load balancer would have sent subscribers to it.

**Cause.** A feed took its lag over the groups that it read, and read a group only from its first subscription.

**Fix.** Until then it keeps a link to each matching group, and is ready only while one has a leader. Requiring them all would let a lost group that nobody reads take every feed out of service.

**Cost.** An unused feed probes each matching node a few times a second. A new feed is not ready until it has reached matching.

**Test.** `FeedTest.norIsOneThatHasHadNoSubscriber`.
