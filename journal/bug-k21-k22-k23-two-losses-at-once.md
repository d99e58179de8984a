# K21, K22, K23: Kafka loses what the sender's log lacks too

Each needs Kafka to lose synced data, as when a topic is deleted or brokers are put back from a copy. They were found by models that read the code.
K21 and K22 are fixed. K23 is narrowed, and the rest of it can be seen and undone.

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

The first fence of each life uses up 4,096 offsets beyond those that the log knows to be lost, in two transactions. Its time was not measured. If IDs go on unbroken, a refill puts back every message,
so only fences are missing, and that covers 2,048. After a restore that loses data the undone messages count too, and a busy stream has far more.

**No leap is enough.** Take two histories with the same backup and the same Kafka at the restore. In one, nothing has been lost. In the other, the topic had N more offsets, a consumer read them, and Kafka was put back.
The consumer has its offset only in memory. The sender reads the same in both, so it leaps by the same amount, and N may be larger. Kafka cannot skip an offset without a record.
So the sender must, at every restore and forced admission, either write nothing more to that topic or risk this.

| Option | Why not |
| --- | --- |
| A new topic for each life | Exact. But stock consumers that follow 0.4.0's manual would wait in the old topic with no error, after every recovery. And a restore empties the buffers, so a Java consumer that is behind could not get its messages |
| The same, only after a restore that loses data | The best next step, since such a restore already stops every consumer that checks. Not built: it would replace that error with silence, and needs the audit's reader and the planner to follow the topic |
| Publish nothing until the operator says that Kafka is whole | It breaks promise 3, and rests on the operator's guess |
| Use up offsets as far as any group has committed | It misses a running consumer, and a Kafka that is put back loses its commits too |

What is left shows in the consumer's check of the previous ID. The skipped messages stay until `confirm-consumers`, and `reset-consumer` goes back to them.
A group that is restored from an earlier release's backup leaps only at its first fence under rules 5.

## Tests

Each failed with its fix taken out.

| ID | Test |
| --- | --- |
| K21 | `KafkaOldNamesTest.aNameFromTheMiddleOfAnUpgrade...` |
| K22 | `KafkaLostNamesTest.aNameThatTheLogAndKafkaHaveBothForgotten...`, restored and forced; `KafkaOldNamesTest.aKafkaFromBeforeTheUpgrade...` |
| K23 | `KafkaLostTailTest.anOffsetStandsForNoLaterIdIfTheSenderIsRestored...` |

`KafkaLostTailTest.anOffsetStandsForNoLaterIdIfTheRestoredSenderHasForgottenMore...` stages what is left, and is expected to fail. `RestoreOnNewKafkaTest` runs the command, and `KafkaConsumersUpgradeTest` the real 0.4.0.
