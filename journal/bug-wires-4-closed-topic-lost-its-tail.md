# wires-4: a closed topic lost its tail, and nothing refilled it

**Fixed.** Found by a model that tested the connectors on a real broker.

**How it showed.** After a restore that lost nothing, the closed topic was put back to a copy without its last trades. A consumer stopped at the gap while `status` exited with 0. `verify` blamed the sound new topic.

**Cause.** A sequel began where the closed topic ended, so the messages before that point had one copy, which no leader could write again. After a restore no node had them either, since it emptied the senders' buffers.

**The first fix was an alarm.** Every 5 s the leader checks that each topic goes on from those before it, until the trim has passed them. That stays, for a loss beyond the trim margin.

**Fix.** A sequel starts at its sender's trim point. All that a named consumer may lack is then in the live topic, which is refilled like any other. Consumers already skip repeats.

- A restore on Kafka that loses nothing writes the backup's untrimmed messages into each sender's folder (`SegmentImport`), and keeps their trim point.
- The topic's name still has the first *new* ID. Readers, those of 0.6.0 too, already took a name that is too high to mean "look in the earlier topics first, and then here".
- The audit allows an overlap at a sequel's start, and checks that both topics agree where it ends.

Reading the plan against the code showed three ways in which it would have done harm.

| Danger | Mended by |
| --- | --- |
| A sender that is shown only its own trim point never compares itself with what was published | An empty sequel shows it the closed topic's tail first. Its first block proves that it has checked that, and the next fence starts the copy |
| During the copy, the newest topic's tail is below the stream's. A restore or a forced admission would go by it, and reuse IDs | `TopicSeries.last` looks into earlier topics until the sequel has reached its name's ID |
| A trim that was proposed just before the copy could overtake it, and stop the stream until `repair-bus` | The bookmark takes the trim margin back before it enters the log, so any such trim is applied first |

| Other option | Why not (by reading) |
| --- | --- |
| Refill the closed topic | It needs a second fenced writer, and offsets there, which a restored or forced sender cannot vouch for |
| Copy only once a loss is seen, into a third topic | Every stock consumer would have to be moved again, and one that is behind would meet the gap in the second |
| Start at the slowest consumer's position | A smaller copy, but Kafka can lose commits with the tail. That is what the trim margin is for |

**Cost.** After a move, new messages wait for the copy: the trim margin's worth, two minutes of traffic by default, plus any consumer's backlog. It was not timed. A restore writes those messages to each member.
After a restore that loses data nothing is repeated. IDs jump there, every consumer that is behind stops anyway, and the restore saves what it may lack as CSV.

**Tests.** In `KafkaLostTailTest`, `whatAClosedTopicLoses*` was the expected failure. The three after it cover the alarm and the first two dangers. The third danger has no test. `KafkaClusterTest.aRestoreCountsNothing*` checks that a real restore's new topic starts with the unread messages.
