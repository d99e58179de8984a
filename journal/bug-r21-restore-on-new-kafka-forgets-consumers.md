# A restore beside a new Kafka forgot every named consumer

Reported by a model that tested recovery, and staged again on real brokers. Kafka was wiped and order management's disks were lost. `restore --accept-data-loss` said only "Next, run up".
The consumer was then gone from all three streams, and `verify` passed. With order management's folders whole, its short run put its own stream's name back, which hid the bug at first.

**Cause.** A sender's snapshot has [a copy of the names](bug-k16-lost-tail-forgets-a-consumer.md). The restore writes a new head for that snapshot, and left them out.

**Fix.** The head keeps them. A Kafka that was kept has their version or a later one, so a name that was retired since stays retired.
Having the command register the manifest's names lost: it would have to guess whether Kafka is new.

**Left open in 0.4.0.** A backup from before rules 4 has no such copy, and needs `repair-bus --consumers-from`.

**Test.** `RestoreOnNewKafkaTest`.

## Since 0.4.0

The limit (N9) is closed. If a snapshot has no names for a stream, the restore gives it those of the manifest, and a Kafka that has newer ones overrules them.
That is less to do than refusing the restore without `--consumers-from`. `KafkaConsumersUpgradeTest.aBackupFromBeforeRules4...` takes a backup with release 0.3.0, and was seen to fail without the fix.
