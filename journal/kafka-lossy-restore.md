# A restore that loses data, with Kafka's topics kept

A model that tested release 0.3.0 had run only lossless restores on Kafka, and listed this case as suspect: the topics go on holding messages that the restore has undone.
A model then read it and extended `KafkaClusterTest.aRestoreThatLosesDataJumpsInTopicsThatKeepTheOldMessages`. It found no bug.

| Worry | Why not |
| --- | --- |
| Order management settles the undone results | The restored image already has its cursor at the new generation's start. It does not wait for `up` |
| An old ID gets other content | Every stream jumps, and the topic takes the jump with its first new message |
| A consumer's old position frees the new generation's trim | Every old ID is below every new one, and no cursor is lifted |
| A consumer reads across the jump unawares | Its next record's previous ID is not its last. Kestrel's reader fails there, until `skip-consumer` or `resume` |
| A leader from before the restore publishes again | After the first new message the tail's generation stops it. Before that it can add only its own generation's committed messages, ahead of the jump |

Unlike on the built-in bus, a consumer that is behind still gets the undone messages, in order, before that error. They are what it would have read had it been quicker.

Since [K23](bug-k21-k22-k23-two-losses-at-once.md) the jump lies between two topics. Kestrel's readers see it as before.
