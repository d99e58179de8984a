# Keeping the promises on Kafka

## The problem

The built-in bus checks term and previous ID with each append. Kafka knows neither. Its fence is a producer epoch, which goes
to whoever asked last, so a deposed leader that wakes and asks fences the real one.

Release 0.1.0 published one transaction at a time. That cost five replicated writes in a row. A power cut that took different
amounts from the topic and from the transaction log stalled a stream for good. On an 8 Mbit/s link a refill's transactions timed
out, and left a million aborted records.

This file used to say that Kafka has no conditional append, and that without transactions nothing would stop a deposed leader.
Both were wrong. A partition checks the epoch and sequence number of every idempotent batch, with or without a transaction.

## The order of steps

Fence, then prove leadership by a quorum round that starts afterwards, then read the tail. If the proof succeeds, every
later leader is elected after our fence, and so fences later. `models/fence.pml` checks this order, and fails without the
proof or with the tail read first.

## Two designs

Both were modelled first (`models/transactions.pml`, `models/batches.pml`), and both passed the three power cuts of
`scripts/drill-kafka powerCut`.

- **Transactions, made to recover**: commit 4b5099b. It aborts a hanging transaction, passes over a stuck transactional ID,
  and sizes transactions to the link. In a variant, order management reads uncommitted. We left out that variant's checks of
  generation and of the bus's commit, so its figures are a bound in its favour.
- **Batches**: a transaction only leaves a marker, and idempotent batches follow under its epoch.

Order to trade at 300,000 orders a second, p50 / p99 in ms, on 32 cores, for 12 s after 10 s of warm-up, in turn:

| Design | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Release 0.1.0 | 58 / 106 | 67 / 108 | 49 / 89 |
| Transactions | 61 / 96 | 53 / 94 | 68 / 117 |
| Transactions, read uncommitted | 52 / 88 | 51 / 87 | 53 / 86 |
| Batches | 18 / 36 | 23 / 48 | 15 / 28 |

Reading uncommitted gains little: a result still waits for the previous transaction, and the trade for a whole one. Batches won.
Their price is the client's non-public request classes, kept to `BrokerLink`, `Fence`, `Appender` and `Table`, and that nothing written
can be aborted.

## The four hazards of batches

Each is real: the model writes a duplicate or a deposed leader's record without the rule. `KafkaHazardTest` stages each on a broker.

| Hazard | Rule | Weakened case |
| --- | --- | --- |
| The old leader wakes before the marker is in the partition. `EndTxn` is answered before that | Wait until the coordinator has completed, and see the epoch in the partition | `EARLY_TAIL` |
| A power cut erases the marker | Connect before fencing, write on that connection alone, and never repeat a batch. The restart closes it | `RECONNECTS` |
| A power cut reissues an epoch | Ask again until the epoch is above the partition's | `ANY_EPOCH` |
| The broker forgets the producer, and then takes any epoch and sequence | The same connection rule: a broker closes an idle connection after 10 minutes, and forgets after a day. The test sends the old batch on a new connection too, and the broker takes it | `STAYS_OPEN` |
| Epochs overflow, or the ID is lost, and the new producer ID fences nobody | Mark an epoch from 32,700 on as the old ID's last. Shut out any other live ID directly, or wait until its connection must have closed | `ONE_PRODUCER` |

The connection rule is why Kafka's own producer cannot be used: it reconnects and repeats.

**Not covered, and not modelled.** The topic's leader stays up but leaves the in-sync set, both other replicas lose power and with
it a marker, and the first broker truncates and leads again within the idle time. A running publisher sees the change of leader
and fences again. A frozen one could wake and add a repeat or a deposed write, or, with its first batch, a gap. Readers check previous IDs.

**Not built.** `Admin.abortTransaction` can write the marker with no coordinator at all, which would be half the code. It needs
`Alter` on the cluster, which also lets its holder change ACLs, so it is used only when the coordinator has lost a producer.

## Speed

[docs/kafka.md](../docs/kafka.md#figures-and-drills) has the figures. The hop and the refill met their targets. Order to trade did
not: the aim was a quarter of 0.1.0's p99, and the medians give 0.34 on cold brokers and 0.40 on warm ones. An answer, which
never touches Kafka, has a p99 of 13 to 19 ms on that disk, and a quarter would be 16 ms.

A broker handles one request of a connection at a time, so we send a second batch ahead only when it is full. Batches start at
16 KiB and double while the link keeps up. Through 8 Mbit/s, about 290,000 results then arrived in under 22 s, each written once.

Single runs on warm brokers, p99 in ms, against 21.1 unchanged:

| Guess | Result |
| --- | --- |
| The brokers' collections, of about 8 ms every 4 s, make the tail, and a 4 GB heap will help | 28.1, in a run whose answers were slower too |
| The ledgers' many small fetches slow the brokers, and resting 40 ms in each step will help | 21.8 |

Neither was kept. What did matter was the brokers' own warm-up, and it helped 0.1.0 as much.

## Other decisions

- **The last record of a batch carries the epoch.** A quorum round cannot stop a cluster from before a restore, which has a
  quorum of its own. It sees the later generation at the tail, and then stops fencing.
- **Readers search for an ID.** They used to jump by the difference in IDs, trusting that IDs skip nothing. A repair breaks that,
  and the same jump chose what to delete. The difference is now only a guess in a binary search.
- **Names and positions have a topic each.** Group offsets let a stock consumer hold the trim, but they expire. Names are synced
  at every write. Positions are not, since that would put a sync in the brokers' replication several times a second.
- **Records are stamped by the broker's clock**, read from the marker. This needs no change to an existing topic.
- **The trim margin runs between the bus's answers.** The built-in bus had the same fault, so the fix is in `TrimMargin`.
- **A broker's death** cannot be ridden out by a client: the high watermark waits until Kafka drops the replica.
- **A block to a record** would be far cheaper, but a consumer would have to unpack it.
- **Time-based retention** can delete what a consumer has not read, so it is refused, and the publisher deletes instead.
- **Leaders report who holds the trim**, because a new Kafka client may not answer within the second that `status` allows.
