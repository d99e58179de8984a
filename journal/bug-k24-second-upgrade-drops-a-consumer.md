# K24: a second upgrade drops a consumer

**Problem.** A cluster on Kafka was upgraded, restored by 0.4.0, given a consumer, and upgraded again. The consumer vanished, and its unread messages were deleted.
It was found by a model that ran both releases. The first upgrade's copy of the names was still in `positions`, and its higher version won, so nobody read the old table.

**Fix.** Beside the copy lies a stamp of the old table that it was made from: where that ended, and a hash of the stream's names. If the table's stamp differs, an earlier release has used it since.
Readers then go by the table, and the sender closes it and takes it over again.

| The log | Gets |
| --- | --- |
| Is from before rules 5 | The table's names, and those that were registered under rules 5 |
| Owns its names: a backup of the first upgrade, or a table that was opened under a running cluster | Its own, and any of the table's that it has never had |

| Option | Why not |
| --- | --- |
| Believe the copy only if the table is closed | The first group closes it for all, so every other stream would still lose its names |
| Delete every stream's copy before closing | An operator may be the one who closes it |
| Always prefer the table if the log is from before rules 5 | Restoring an old backup with the new release would undo retirements and resets |

**Cost.** Each look at the names asks where the old table ends, until that is deleted. It was not measured.

**Also.** `reset-consumer --after N` made N the registration's start, below which no cursor goes. A later reset with Kafka's tools to before N then held nothing.
The start is now the first ID that Kafka keeps.

**Tests.** Three cases of `KafkaOldNamesTest` failed without the fix, as did `KafkaNamesTest.kafkasOwnToolsTakeACursorBackBeyondOurReset`.
The first draft also added the names of a log of rules 4, and so brought back a retired one. An existing test caught that.
