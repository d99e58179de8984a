# K21, K22, K23: Kafka loses what the sender's log lacks too

All are open. Each needs Kafka to lose synced data, as when a topic is deleted or brokers are put back from a copy. They were found by models that read the code,
and each has a test that is expected to fail.

| ID | Why the log lacks it | Effect | Test |
| --- | --- | --- | --- |
| K21 | 0.4.0 registered a name while an upgraded leader still had rules 4, and then the old table is lost | The name holds nothing | `KafkaOldNamesTest.aNameFromTheMiddleOfAnUpgrade...` |
| K22 | It is restored or forced to before a registration | The same | `KafkaLostNamesTest.aNameOutlivesTheLogAndKafka...` |
| K23 | A restore or forced admission forgets the offsets that fences used in the lost tail | A stock consumer's offset can stand for a later ID. Its check of the previous ID shows the gap | `KafkaLostTailTest.anOffsetStandsForNoLaterIdIf...` |

K21 could be closed by keeping 0.4.0's copying of names for the length of an upgrade, which [the redesign](kafka-consumers.md) deleted.
Refusing to start without the table would also refuse a restore onto a new Kafka. In K22 and K23, neither the log nor Kafka has what was lost.

One more has no test. A Kafka that is put back from before the upgrade shows its old table, and a consumer that opens before the leader's next round believes it.
If its name has been reset or used again since, it starts from the earlier holder's position.
