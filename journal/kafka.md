# Keeping the promises on Kafka

## The problem

The built-in bus checks term and previous ID with each append. Kafka can do neither. Its only fence is the producer epoch
of a transactional ID, which goes to whoever called `initTransactions` last, and it has no conditional append. A deposed
leader that wakes and opens a producer therefore fences the real one.

## The order of steps

Fence, then prove leadership by a quorum round that starts afterwards, then read the tail. If the proof succeeds, every
later leader is elected after our fence, and so fences later. `models/fence.pml` checks this order, and fails without the
proof or with the tail read first. The rest was checked in the source of kafka-clients 4.4.0, and on three real brokers.

| Found | In | So |
| --- | --- | --- |
| The request that fences carries a transactional ID, a timeout and the producer's own ID and epoch. Nothing in it could hold a term | `TransactionManager.initializeTransactions` | The proof is needed |
| A producer that raises its own epoch after an error sends its old one, and treats a refusal as fatal | The same, and `InitProducerIdHandler` | An old producer does not take the fence back by itself |
| After a commit times out, a producer may only repeat the commit or close | `KafkaProducer.commitTransaction` | We close, and let the next fence's tail give the outcome |
| A close with any timeout above zero tries to finish or abort the transaction | `Sender.run` | We close with zero |

Four things were added to that plan.

- **Every transaction's offsets are checked before its commit**, not only the first's. That is the nearest thing to a
  conditional append: it stops a gap being committed after Kafka has lost its tail, and notices another writer.
- **Each transaction's last record carries the epoch.** A quorum round cannot stop a cluster from before a restore, which has
  a quorum of its own. It sees the later generation at the tail, and then stops fencing.
- **Readers store IDs, never offsets.** IDs skip nothing and offsets may, so jumping ahead by the difference in IDs cannot
  overshoot. This needs no index, and still works after a refill has moved the offsets.
- **Names are kept apart from positions.** Group offsets let a stock consumer hold the trim, but Kafka expires them, which
  would release a dead consumer's messages. The names are in a compacted topic, and one without an offset holds everything.

## What to do between transactions

A commit returns once the coordinator has logged its decision, before the markers are written. A broker that gets the next
transaction's records in that gap sits on them for 20 ms by default. Commit 781ac19 has three choices behind the property
`kestrel.pause`. One publisher sent 90,000 messages a second to one reader, through three brokers on one quiet 32-core
machine, with that default. Each figure is a run of 3 s, in the order of the columns, after two runs of warm-up; the brokers
were plainly still warming.

| Between transactions | p50, p99 in ms: first round | Second round |
| --- | --- | --- |
| Nothing | 93, 142 | 92, 148 |
| Sleep 2 ms | 85, 135 | 78, 151 |
| Ask the coordinator until the commit is complete | 46, 97 | 31, 63 |

Asking won, and needs no tuning. The warm-up run just before the first round also asked, and gave 57 and 117.

It fixed a wrong guess too. We had taken a returned commit to be readable. On an overloaded machine two tests found the
topic ending before an ID that the publisher had just reported, so `published_id` could run ahead of every reader.

## Batches

We began with batches of 128 KiB. After a 30 s outage at 300,000 orders a second, commit 3d97d39 refilled only about
330,000 results a second, and took 13 s to catch up. Larger batches need fewer rounds of replication. Writing a backlog of
1.5 million messages, alternately, on a machine with a load average of 90:

| Batch, linger | Messages a second |
| --- | --- |
| 128 KiB, 5 ms | 73,000; 158,000; 238,000 |
| 1 MB, 100 ms | 252,000; 438,000; 442,000 |

Lingering costs no latency, because each transaction is flushed.

## What was not built

- **A block to a record** would be far cheaper, but a consumer would have to unpack it.
- **Idempotent writes without transactions** would save the coordinator's rounds, which are most of the wait. Nothing would
  then stop a deposed leader.
- **Time-based retention** can delete what a consumer has not read, so it is refused, and the publisher deletes instead.

`status` first asked Kafka who holds the trim. On a busy machine a new Kafka client had not answered within the second that
`status` allows, so the leaders, who ask anyway, now report it.
