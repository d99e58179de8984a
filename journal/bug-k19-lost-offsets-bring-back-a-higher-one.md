# K19: a power cut brought back a consumer's older and higher offset

Found by a model that tested this release on real brokers. Its script was lost, and another model staged it again from a short note.

**How it showed.** Three consumers read 268 results, committed and were retired. Two of the names were registered again, and told that they held the stream after ID 0.
The brokers then lost the tail of their groups' offsets, and the third was registered. All three were counted at 268, and got none of those results and no error. One used the Java client.
In a test, a stock consumer that had been reset from ID 80 to 20 was back at 80 in the same way.

**Cause.** Kestrel took an older offset to be a lower one, which costs only repeats. That is false after a retirement or a reset. The offset that returns looks like a new commit: Kafka gives no time with it.
A reset also reached the consumer's row in `positions` only with the next sweep, so a group that lost all its offsets within 5 s was put back at its old place.

**Fix.** After a registration, a retirement, or a step back that a leader sees, Kestrel commits a rising number for a second group, and then records it in `positions`, which is synced (`LossMarker`).
That group's name has the hash code of the consumer's, so Kafka keeps both in one log. If the number is behind the record, the step may have been lost too.
The offset then counts no further than the consumer was known to be. In its next round the leader moves it back there, and commits the number again. A step back reaches `positions` at once.

The first fix committed the number even if Kafka had refused the move. A model that tested it showed that the same loss brings back a member that had left, for 45 s, so a stopped consumer still skipped.
The doubt now lasts until the offset has been moved, or a member has committed another. A third model showed that a retirement still ended it when Kafka had refused to delete the offset; it no longer does.

| Option | Why not |
| --- | --- |
| Doubt an offset when the topic's leader epoch has changed | The offsets' brokers need not be the topic's, and a mere change of leader would cause repeats |
| Doubt the very offset that was taken back | A consumer that reads to the end of an idle topic commits it again |
| Ask where the epochs of `__consumer_offsets` end, or have it synced | It takes rights to a topic that all users of a Kafka share |
| Commit the number in the consumer's own group | Kafka refuses that while the group has members |

**Left open in 0.4.0.** A stock consumer asks only Kafka where to start, and its offset cannot be moved while it runs. So one that starts before a leader has moved it back goes on from the higher offset.
A reset that no leader has seen before it is lost leaves no trace anywhere. The same model showed that a name which a client of 0.3.0 both retires and registers gets no number. The leader could commit one; there was no time to try.

**Cost.** One more group for each name and stream, with a commit every 5 s, and a row that outlives its name. If a power cut takes the number, what a stopped stock consumer has committed since a leader last looked is repeated.
So it is if the number expires, when a stream has had no leader, or a name has been retired, for `offsets.retention.minutes`.

**Tests.** `KafkaLostOffsetsTest`, whose `aResetThatALeaderHasSeen...` and `aNameThatAnEarlierRelease...` expect the open cases to fail, and `LossMarkerTest`.

Two helpers of the tests changed with it, and two other models judged both as strict as before. `KafkaScenario.await` takes a retriable error for "not yet", with the same deadline.
`LocalKafka.admin()`, which only tests use, has Kafka's default timeouts in place of 3 s.

**Not staged.** By reading, `Consumers.recall` records no doubt if its move is refused, and a sweep's marker that lands just after a power cut could hide the loss.

## Since 0.4.0

Now [the sender's log owns the names](kafka-consumers.md), and no group is used twice, so an offset that comes back belongs to a registration that has ended. `reset-consumer` is a new registration too.
The markers and `recall` are gone, and with them the two leads that were not staged (N3). A commit names its registration, which closes N1 on Kafka:
`KafkaCursorTest.noCommitOfANamesFormerHolder...` was seen to fail with every number left at 0. The two old tests failed on the old code once their marks were taken off.

**A reset with Kafka's own tools** writes one record, to `__consumer_offsets`. If a power cut takes it, every disk holds the same bytes as in a run without the reset, so the only cure is not to lose it.
`register-consumer` therefore has that topic synced, or refuses, and a leader raises an alarm if a stock consumer has an offset there while it is not.
`KafkaLostOffsetsTest.aResetWithKafkasOwnTools...` cuts the log where the broker says that it has synced it. The consumer resumes after ID 20 with the setting, and after 80 without. No real power was cut.

## What is left is outside the fault model

With the setting, a power cut takes no offset. A reset with Kafka's own tools can then be lost only if somebody turns the setting off, which raises an alarm, or if the brokers are put back from a copy.

**Proof that nothing in Kestrel can undo that loss.** Take two runs. In the first a consumer has committed ID 80, and stops. In the second it is also reset to 20, and Kafka then loses that record.

- If no leader looked between the reset and the loss, every disk and every process holds the same bytes in both runs. The first must resume after 80, so the second does.
- If a leader did look, it knows better. But a stock consumer asks only Kafka where to start, and Kafka refuses to move the offset of a group that has a member. A consumer that starts before the leader's next look, or while there is no leader, goes on from 80.
  Nor can the leader tell that offset from the one that the consumer commits after reading from 20 to 80 again, since an offset carries no time.

0.4.0 made a seen reset again, which won that race sometimes, and cost a second group for each name. We did not bring it back. `reset-consumer` has no such race, because it gives the name a new group.

**Test.** `offsetsThatArePutBackFromACopyHoldUntilOurResetIsRun` states this, and replaces the expected failure `aResetThatALeaderHasSeenIsMadeAgain`.
