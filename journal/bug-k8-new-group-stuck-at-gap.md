# K8: a group that was added after repair-bus stuck at the gap

Found by a model that tested release 0.3.0 on real brokers.

**How it showed.** The new order-management group read the results from ID 1, and stopped at the repair's gap. Its orders were matched, but it made no trades and its traders' funds stayed frozen.

**Cause.** The setup moved a new group to the tail only if the stream had been trimmed or had jumped. On Kafka a repair leaves its gap in the middle of a topic that still starts at 1.

**Fix.** The setup no longer guesses what is in the way. It tells every group to start at the tail, and a group that has sent an order ignores that, as it always has.
A first try told only those whose cursor was behind. `GrowthTest` showed that wrong: a new cursor starts at the trim point, which may be the tail.

`repair-bus` and `skip-consumer` also looked only at the topic's start. They now ask for the next message that the bus holds.

**A group that has already sent an order** cannot be moved on trust, and an earlier release may have left one at a gap. Its leader now reads on beyond the gap
for proof that nothing in it was its own, and keeps the alarm meanwhile. Either will do:

- A result of its own. The leader proposes one excerpt from its cursor through that result, and the machine's check of the group's chain refuses it if one is missing.
- A result that names no group, since those all come before any order of a second group.

Until one comes, no result is owed that the bus could supply. The machine is unchanged, so this works under every version of the rules. A command that moves the cursor
would have needed new rules, and an operator.

**Tests.** In the first, results name their groups, so that only the setup can take the new group over the gap.
`KafkaClusterTest.aNewGroupAndASkippedConsumerGetPastARepairsGapInTheMiddleOfATopic` and `aGroupGetsPastAGapOnlyIfNoneOfItsResultsWasInIt`.
