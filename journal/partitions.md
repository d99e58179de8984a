# Partitions under one log

**Built, correct, and not kept.** On four threads order management was between a tenth slower and a fifth quicker than on one, and in a cluster no
quicker. The code is a2b578bd, which the next commit reverts. Its `docs/partitions.md` describes it.

## The problem

One thread applies order management's log at 430 to 550 ns a request, and [is the first to be full](peak-roofline.md). Two million a second needs about 400, and three million 270.

## The options

| Option | Verdict |
| --- | --- |
| A pipeline of decoding, rules and encoding | Not built again. Decoding on its own thread [had been slower](applying-orders.md#more-than-one-thread) in five phases of eight, and the rules alone are over half of the work |
| Eight partitions with tables of their own, as first planned | Not built. It moves every order and holding, changes every use of a slot, costs one thread 15%, and deals and merges just as the next does |
| **Sixteen partitions over the same tables** | Built. Nothing moves, and one thread works as before |

Only three things tie accounts together: which record a pool gives out next, some common tables, and the order of the output.

- Each partition got its own free lists, levelled before each entry. The digest is a sum, so each thread keeps its own, in a view of each array.
  A thread saves a line for a snapshot by copying it first and then setting its bit atomically.
- Writes to common tables return nothing, so they were postponed with the messages, and a merge carried them out in the log's order.
- Two rules changed so that none needs an answer from the merge: a resend window gets its answer with the receipt, and a result's cause is looked up without a write.
- An item that needs more, such as a new holding or an exact count, is left to the merge with the rest of its partition. So nothing ever waits or is undone.

It took 2,100 more lines. Digests, output and images were equal on 1 to 8 threads, under seeded interleavings and on real threads, and the 60 simulated seeds that were run passed.
Of eight bugs that were planted, the random comparison caught seven. For the eighth, a count that took in later orders, a test was added.

## Measurements

`exchange/oms/bench steady 0 1 900 900x4 ...` on an idle 32-core AMD EPYC, from which the host withheld 0.16 s. Cells are ns a request, in entries of 900. Each is one phase of one run.

| Threads | 1,000 accounts | 40,000 accounts |
| --- | --- | --- |
| 1 | 429 | 516 |
| 2 | 550 | 547 |
| 3 | 530 | 492 |
| 4, the first phase still being compiled | 653, 471, 474 | 567, 410, 411 |
| 8 | 441, 407 | 393, 412 |
| 4, in entries of 2,700 | 371 | 474 |

`bench --workload steady --connections 1000 --warm-up 2 --seconds 5` on the same machine, one run each. No variant held either rate.

| Offered | Threads | A trade's p50 / p99, s | Cores that apply, in each replica | Their time queued for a core | The cluster's cores | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 million/s | 1 | 1.5 / 6.1 | 0.8 | 0.05 | 16.8 | 11.5 |
| | 4 | 1.7 / 6.2 | 1.9 | 1.2 | 18.5 | 0.7 |
| 2 million/s | 1 | 2.7 / 8.2 | 0.9 | 0.02 | 15.7 | 2.9 |
| | 3 | 3.0 / 8.4 | 1.8 | 0.6 | 17.2 | 0.5 |
| | 4 | 2.6 / 8.1 | 2.0 | 1.1 | 18.1 | 1.3 |

## Why it lost

A profile of the first thread of four, on a crowded machine where one thread alone took 550 ns:

| | ns a request |
| --- | --- |
| Dealing | 60 |
| Its own quarter | 135 |
| Waiting for the others, or doing the part of one that was late | 135 |
| Merging | 95 |

1. **Dealing and merging are added work.** A request is 2.6 items, with its answer and results, and each is touched twice more. That is 30% of one thread's whole time,
   and a quarter of the items still takes a quarter of that time.
2. **Every entry waits for its slowest part.** A part is 30 to 50 us. The others' take a third longer than the first thread's, since their input and output [change cores](peak-roofline.md#what-the-hardware-gives).
3. **In a cluster the threads do not each get a core.** They were queued for one three fifths as long as they ran, although five cores were idle. We suspect that Linux puts a woken thread beside its waker, where polling keeps it.

These gains are rough: each is from two profiles, between which the machine's load also changed.

| What was tried on the serial part | Gain, ns a request |
| --- | --- |
| Fetching another thread's output and the index's lines in one go, and taking lines back before writing them | The merge went from 165 to 100 |
| Reading a request or a result only as far as its account | About 35 |
| Looking a cause up without dropping the entries before it | About 10 |
| Copying a message with one call in place of three | About 15 |
| Polling for 0.3 ms between entries in place of 0.1, so that nobody is woken | About 60 |

## Wrong guesses

- We reckoned on 90 ns for dealing and merging, and 200 in all. The first version's took 280, and it was slower than one thread.
- We took a line from another core to cost 100 ns, and a stream of them next to nothing. It is 250, and an entry's few kilobytes seem too short for the processor to fetch ahead.
- "Three whole machines side by side" had shown that memory is no limit. But those shared nothing, and never waited for each other.

## What could still work

None of these was built.

- **Let the first thread only deal and merge, while the others apply.** Its 155 ns would overlap their 180, for about 230 in all. Messages can be merged at once, but the index only after all have finished.
  Entries would have to be several times longer, and the third point above must be solved first, perhaps by pinning.
- **Give up one order for all reports.** If each partition's came in one piece, the merge would be a few copies, and it is 1.6 of the 2.6 messages. Every model and checker would have to learn of partitions.
- **Several groups** already share nothing and never wait. They [did not help](wait-roofline.md#what-was-known-before) in the one trial, whose cause was not found.
- **Less work on one thread.** Its floor is near 300 ns, which would be 2 million a second with no further core.
