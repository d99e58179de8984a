# anvil-2: a restore that lacked nothing trimmed what consumers had not read

Found by a model that tested the operator's tools. After such a restore the senders held nothing, although a consumer was at ID 0. Once the bus was rebuilt, or a later backup was restored without it, those messages were gone, and no file had them.

**Cause.** `Restorer` gave the senders the backup's messages only on Kafka, where a new topic needs them. On the built-in bus it set the trim point to the tail. On Kafka it did the same to `changes-N` if a closing had followed the backup, since the backup's messages then end before the tail.

**Fix.** The senders get them on either bus. What followed the backup without being a loss goes into the plan (`Plan.marks`), so that every host writes the same.

**Cost.** Such a restore writes the unread messages into each replica's folder.

**Test.** `RestoreInventoryTest.aRestoreThatLacksNothingKeeps...`.
