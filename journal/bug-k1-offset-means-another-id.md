# K1: after a lost tail, a stock consumer's offset stood for a later ID

Found by a model that tested release 0.3.0 on real brokers.

**How it showed.** A stock consumer committed ID 2,731 and stopped. The brokers lost the topic's tail but not the group's offset. Once the topic had
grown back, Kestrel counted the consumer at 4,909 and deleted what it had never read. Inside the margin, a refill with fewer fences made it skip 10 IDs.

**Cause.** Lost offsets are used again. They get later IDs if the lost tail had fences, which take two offsets each, or if a repair skips IDs.
An offset was turned into an ID by whatever lay there now.

**Fix.** There are three parts.

- *A refill puts no later ID at any offset.* Before it writes, a leader commits to its own group's log where the topic's tail lies (`Bookmarks`, under rules 4).
  One that finds fewer fences than the log remembers uses up their offsets first, with aborted records. So an old offset leads at worst to repeats, whenever it is committed or read.
- *An offset keeps its meaning.* Before anything is trimmed by an offset, a row of `positions` (`Sighting`) records it, its ID and the topic's leader epoch.
  A new offset counts only as far as the end of its own leader epoch, or of the row's if it has none, since a log is cut only between epochs.
- *An offset that lies beyond its consumer's next message is moved back*: before a repair skips, after each fence, and every 5 s.

The first fix had only the last two. They left a consumer that started in the quarter second before the move, and a late commit without a leader epoch.

It also went on counting a group that was reset to the topic's first offset at its old ID, which a model that tested it found. Such a group now holds the whole topic again.
So does one whose offset lies before the topic's start, which used to be moved forward to its old place. It is moved to the start, since Kafka's default would send it to the end.

The refill at first made one fence for every two lost offsets. Two models that tested it deleted a topic with 20,000 foreign records, and output waited for 10,000 fences.
One transaction now uses up 2,000 offsets. A new topic is filled like any other, since its groups' offsets may have outlived the old one.

| Option | Outcome |
| --- | --- |
| Move the offsets inside every fence | Output would wait for the groups' coordinator, and Kafka refuses the move for a group that has just got a member |
| Count the lost fences by the producer's epoch | The coordinator's log can be lost too, and the first new fence wipes out the difference |
| Keep the bookmark in `positions` | It can be put back with the topic, and every fence would need a second broker |

**Left open in 0.4.0.** After a repair, an offset of the lost tail is believed if it is first committed after the repair, and without a leader epoch. Such a commit is, byte for byte,
that of a consumer which has read that far in the repaired topic, so no rule can count both rightly. Disbelieving both would hold the trim until the venue closes.
The only cure is never to use the offset again, and Kafka gives out offsets only to records. That means one filler for each skipped ID, which in a new topic is the
stream's whole history, while output waits. It was not built. Such a consumer's check of the previous ID stops it, and Kafka keeps its messages for `kestrel.keep.ms`.

The same goes for an offset behind a fence that was lost before any leader had logged it, such as a deposed leader's. It can stand for two more IDs for each such fence.

**Cost.** One more commit before a leader's first write to Kafka. Up to four rows a second for each stock consumer. One that commits without an epoch around a change of broker may get repeats.

**Tests.** In `KafkaHazardTest`: `aRefillPutsNoLaterIdAtAnOffsetOfALostTail`, `anOffsetFromBeforeALostTail...`, `aNewTopicMakesUp...`, and `aRepairFirstMovesBackTheOffsetsOfALostTail`, whose end is
the open case and is expected to fail. `BookmarksTest`, `KafkaClusterTest.aGroupRemembersThroughASnapshotHowManyFences...`, and `KafkaCursorTest.aStockConsumerThatIsResetTo...`.

## Since 0.4.0

Both cases are closed: [no offset gets a later ID](kafka-offsets.md), and the sightings are gone. The repair's case failed on the old code once its mark was taken off.
`KafkaLostTailTest.anOffsetBehindTheFencesOfDeposedLeaders...` was seen to fail with the reservation left out.

**Open.** An offset that a leader had seen resumed at exactly its ID in 0.4.0, and now gives repeats. `KafkaLostTailTest.anOffsetFromBeforeALostTail...` expects that demand to fail.
