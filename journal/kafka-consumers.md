# Who owns the consumers' names on Kafka

**Problem.** Up to release 0.4.0 anyone wrote names to a Kafka table, and a stream's leader copied them afterwards and guessed what an absence meant. A name's Kafka group was used again
by its next holder. Each fix added a mechanism (turns, a copied offset, loss markers, a deletion handshake), and each left a narrower hole:
[K14](bug-k14-late-copy-retires-a-consumer.md), [K16](bug-k16-lost-tail-forgets-a-consumer.md), [K19](bug-k19-lost-offsets-bring-back-a-higher-one.md),
[K20](bug-k20-registration-without-a-copy.md). A model ran their tests on the old code with the marks of expected failure taken off, and all failed.

**Design.** The sender's log holds one list for each stream, and replaces it only on condition of its version. That is all that a replica does. `Registrar` works out the next list,
in whichever process wants the change, so names can be changed while publishing is stuck, as `repair-bus` needs.

- A registration has a number, and its own group and row. A commit names the number.
- Kafka has a copy in one row of `positions`. Whoever has read a committed list may write it, and the highest version counts. A log that finds a higher one has been restored or forced, and takes it.
- A leader logs a deletion before it sends it, on condition of the list that it went by. A new name starts after that.
- A consumer without a key writes a question with a random name. The leader answers after reading its log, so no copy of Kafka can hold the answer.

| Option | Why not |
| --- | --- |
| Register and retire as commands of the state machine | A new name's start, the old table and a newer copy are all read from Kafka, so the caller would do most of the work anyway, and the rest would be frozen with the rules |
| A numbered group for every registration | Every stock consumer that follows 0.4.0's manual would hold the trim for ever on a new cluster. The first registration keeps the plain name, for a list of up to 1,024 spent names |
| Count a name's registrations: `risk.2` | If the log and Kafka both go back, the count repeats. The number is the version, which is at least the clock |
| A stamp that the leader writes every few seconds | Opening would take that long, and idle streams would write for ever |
| Keep importing from the old table until all groups are upgraded | An old command that registers a retired name would succeed and hold nothing. The first group closes the table, and proves it by a refused write |
| Leave `__consumer_offsets` unsynced, and tell operators to use `reset-consumer` | Built first (2d422125). It left a reset by Kafka's own tools less safe than the loss markers had |
| Refuse every Kafka that does not sync it | That is nearly every Kafka. `register-consumer` sets it and says so, and refuses only if it may not |

**Cost.** A bus without a key can no longer register, and opens only while a leader publishes. Once a stock consumer is registered, every commit of offsets on that Kafka waits for the disk;
that was not measured. An order's path is unchanged.

**What is left,** by reading. If the log and Kafka both go back, the later changes are nowhere, so nothing is deleted until an operator has confirmed the list ([K21 and K22](bug-k21-k22-k23-two-losses-at-once.md)). A name that was first used in them gets its plain group again.
An upgrade that was given up left another hole, [K24](bug-k24-second-upgrade-drops-a-consumer.md), which is fixed.

**Tests.** `KafkaNamesTest`, `KafkaOldNamesTest`, `KafkaLostNamesTest`, `KafkaLostOffsetsTest`, `KafkaCursorTest`, `KafkaConsumersUpgradeTest`, and `KafkaClusterTest.noNameIsRegistered...`.
