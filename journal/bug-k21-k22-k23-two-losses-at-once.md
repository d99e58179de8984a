# K21, K22, K23: Kafka loses what the sender's log lacks too

Each needs Kafka to lose synced data, as when a topic is deleted or brokers are put back from a copy. They were found by models that read the code.
All three are fixed.

| ID | Why the log lacks it | Effect |
| --- | --- | --- |
| K21 | 0.4.0 registered a name while an upgraded leader still had rules 4, and then the old table is lost | Its unread messages were deleted |
| K22 | It is restored or forced to before a registration | The same |
| K22, second half | It lacks nothing, but was not asked: Kafka is put back from before the upgrade, and shows its old table | A consumer started from an earlier holder's position |
| K23 | A restore or forced admission forgets the offsets that fences used in the lost tail | A stock consumer's offset stood for a later ID |

## A forgotten name

The old tests wanted the name back, which cannot be: no copy has it. But a name only keeps messages, and keeping them needs no name.

A sender's *life* is its generation and era, and within one its log forgets nothing. The list says in which life it is known to be complete, and a leader of any other deletes nothing from Kafka.
A stream that no earlier release has served is complete in the first life. Any other becomes so by `confirm-consumers`. The nodes' buffers are still trimmed, so an operator
who forgets fills Kafka's disks, as a stalled consumer would, and not the stream's budget.

| Option | Why not |
| --- | --- |
| Wait only if the old table is missing, or behind the log | A Kafka from the middle of the upgrade has a table that looks whole |
| Keep 0.4.0's copying of names during an upgrade | It brings back what [the redesign](kafka-consumers.md) deleted, and 0.4.0 confirms a name that no leader has copied (K20) |
| Refuse to start without the table | It would refuse a restore onto a new Kafka |
| A hold among the names, as a new built-in bus has | Someone must add it before the first deletion, and it would hold the nodes' buffers until the venue went cancel-only |
| End the wait after some days | A consumer may stay away for longer |

A stream counts as new if the log, the old table and `positions` all show no consumer, not even the cluster's own. So a cluster that has never had rules 4, and loses both tables before it is upgraded, is taken for new.
Its release had then already lost the names.

## The old table

`StreamConsumer.open` believed the old table because a leader of 0.4.0 answers no question. Now a bus with a key asks the leader which rules it has, and one without waits for rules 5.
Having an upgraded leader answer under rules 4 would only shorten that wait, and was not built. The cluster's own consumers need no answer, since they keep their own positions.

## A forgotten offset

The first fix (2e1714a7) used up 4,096 offsets in each life's first fence. That covered 2,048 lost fences, but a restore that loses data undoes a busy stream's messages too, and two
forced admissions in one lost tail were already too many. It is gone.

**No leap is enough.** Take two histories with the same backup and the same Kafka at the restore. In one, nothing has been lost. In the other, the topic had N more offsets, a consumer read them, and Kafka was put back.
The consumer has its offset only in memory. The sender reads the same in both, so it leaps by the same amount, and N may be larger. Kafka cannot skip an offset without a record.
So the sender must, at every restore and forced admission, either write nothing more to that topic or risk this.

**So each life has a topic of its own.** That had been turned down for two reasons, and each has an answer.

| Objection | Answer |
| --- | --- |
| A stock consumer would wait in the old topic with no error | The old topic ends with a record that fails the documented check, and names the new topic. It comes after every message, so a consumer stops just when it may move |
| A restore empties the buffers, so a Java consumer that is behind could not get its messages | Kestrel's readers, cursors and audit take the topics of a stream for one (`TopicSeries`). A repair still starts afresh |

The closing record is written under the fence, before the new topic is created, and whoever finds it creates that topic and writes nothing. Creating the topic first would let a cluster from before
the restore add ID N to the old topic while the new one gets other content for N.

The sender's log has no part in it: the topic's name has the life. A tail that this life wrote counts too, or the upgrade of a cluster that 0.4.0 had restored would stop its consumers.

| Option | Why not |
| --- | --- |
| Move at the first fence, not with the first message | An idle stream would have an empty topic for days. And the move would come before the sender has compared the tail with its history |
| Start the new topic at the sender's trim point, as a repair does | It repeats two minutes of messages, while output waits |
| Move only after a restore that loses data | It leaves the forgotten fences |
| Delete the old topic, or deny reading it | Consumers that are behind need it, and a deleted topic is only a warning in a stock consumer's log |
| Publish nothing until the operator says that Kafka is whole | It breaks promise 3, and rests on the operator's guess |
| Use up offsets as far as any group has committed | It misses a running consumer, and a Kafka that is put back loses its commits too |

**Cost.** Every stock consumer stops once after each recovery of its sender. The first message waits for a topic's creation and a second fence, which was not timed. Closed topics are the operator's to delete.

**What is left.** No skip, but two silences. A consumer whose lost offset is exactly the old topic's new end is not told; any finite number of closing records has such an offset. And Kafka can lose the closing record too.
Either consumer holds the trim, and `KestrelConsumerStalled` names it. A group that needs a move in the middle of an upgrade publishes nothing until it has rules 5, while a leader of 0.4.0 would go on in the old topic.

## Tests

Each failed with its fix taken out.

| ID | Test |
| --- | --- |
| K21 | `KafkaOldNamesTest.aNameFromTheMiddleOfAnUpgrade...` |
| K22 | `KafkaLostNamesTest.aNameThatTheLogAndKafkaHaveBothForgotten...`, restored and forced; `KafkaOldNamesTest.aKafkaFromBeforeTheUpgrade...` |
| K23 | `KafkaLostTailTest.noOffsetOfALostTailSkips...`, restored and forced |

`KafkaLivesTest` has the moves, and `ForcedOnKafkaTest` a real forced admission with its alarm. `RestoreOnNewKafkaTest` runs the command, and `KafkaConsumersUpgradeTest` the real 0.4.0.

**Open.** Nothing is lost, but two older demands are expected to fail: that a forgotten name returns by itself, and that a consumer without a key opens under a leader of 0.4.0.
