# Taking the order path off one thread

## The problem

At 300,000 orders/s over 40,000 connections a trade's p99 was 29 to 105 ms, where the same four commits with nothing else
to do take 4.8. Order management's leader had one thread for sockets, log and applying. It was 70 to 80% busy, and only
a third of that was applying. The plan was to give applying a thread of its own, and then to pay for turns, not batches.

The second half gained. The first did not at this rate, and is used only when there is a backlog.

## Measuring on a noisy host

Three alternating runs of one pair of commits gave p99s of 35, 25, 20 and 41, 23, 36 ms. Each followed the time for which
the host had withheld cores (4 to 61 s a run), and none the commit. So 6947eae can switch designs **within** a run: all
processes read the same clock, move to the next variant every 0.23 or 0.43 s, and `bench` sorts sampled trades by when
they were due. A variant's backlog spills into the next, so this says nothing at saturation. Slices of 0.43 s were still too
long on a bad host, where one variant could get most of the noise. Ten such runs are left out: nine had 45 to 620 s withheld and medians of 9 ms to 2.6 s,
and in one the cluster did not hold 1.5 million/s.

Cells are a trade's p50 / p99 in ms, on a 32-core virtual machine with fsync on. A column is one run of 14 to 17 s, and only
cells of one column compare. The load is 300,000/s of `burst` unless it says otherwise. Every answer was checked.

## The seam

| Option | Why, or why not |
| --- | --- |
| Raft on one thread; clients' sockets, applying and publishing on the other | Proposals and sends would still wait behind an apply. Not built |
| Queues both ways, with every read of applied state turned into a message | Queries, `vet`, status, metrics, snapshots and installs would all become asynchronous. Not built |
| **The loop lends the whole machine out for a stretch of entries** | The machine writes only to outboxes of its own, which the loop delivers afterwards. An order's path reads copies. Anything rare waits for the stretch, as it always did. And each stretch can be applied on either thread, which turned out to matter most |

The simulator draws from the seed which stretches are handed over and when they run. Two planted bugs, which deliver early
and snapshot a machine that is lent out, guard the rule. Partitions under one log would fan out inside a stretch.

Raft's roles and a node's duties used to hold the whole replica. Each now takes what it uses in its constructor. That costs about
500 lines of fields and imports, and some constructors have ten parameters. One shared context object would be shorter, but is
the same bag under another name. A call still waits for the applying thread once, because order management vets it against its
revocations.

## Handing over costs more than it saves

| Handed over when the apply would take | 40,000 connections, 18 s withheld | The same, 15 s | 800,000/s `steady`, 200 connections, 6 s | `clustered`, 1,000 connections, 74 s |
| --- | --- | --- | --- | --- |
| Never | 12.7 / 35 | | 9.3 / 18.7 | 15.7 / 53 |
| Always | | 12.4 / 30 | | |
| 0.1 ms | 14.5 / 49 | 11.5 / 25 | 10.0 / 19.3 | 15.7 / 62 |
| 0.3 ms | | 12.0 / 26 | 10.4 / 27.3 | 18.6 / 55 |
| 0.7 ms on leaders, 0.1 on followers | | | 9.3 / 17.8 | 14.5 / 50 |

We had reckoned with two wake-ups of 0.1 ms. A handed-over apply took 0.3 ms longer on a quiet host and 0.7 to 0.9 on a busy one,
and a trade has three. What waits less behind it gains only about 0.1 ms at each. A threshold in the middle of the usual sizes was worst of
all, perhaps because the state then moves between two cores' caches.

Polling did not cure it. With all nine applying threads polling, the median went from 12.4 to 19.9 ms, because the machine
ran out of cores. With only the leaders' polling it went from 6.8 to 7.3, or 6.9 if they yielded.

So the loop applies, unless a millisecond is waiting or an entry is being sliced. A replay, a sweep or an overload then no
longer holds up acknowledgements and heartbeats.

## One entry for many batches

| Gateways' batches | 40,000 connections, 18 s withheld, on the loop | The same, 15 s, handing over | 1,000 connections, 4 s |
| --- | --- | --- | --- |
| An entry each | 12.7 / 35 | | |
| One for each turn | 13.0 / 32 | 11.4 / 42 | |
| Held while an entry is uncommitted, for at most 0.2 ms | 14.2 / 40 | 10.5 / 22 | 7.8 / 14.4 |
| For at most 0.6 ms | | 10.5 / 24 | |
| For at most 5 ms | | 10.4 / 20 | 7.4 / 14.7 |
| The whole log in rounds: no send or sync until the last has committed | | | 7.4 / 15.6 |

Merging a turn's batches gains nothing, because a turn usually reads one. Holding them does: an order waits 0.3 to 0.9 ms
longer to get in, and every later commit is shorter, since the nodes share a disk and sync less often. The hold is at most
1.5 ms, so that a long round trip between machines does not add to itself. Rounds for the whole log gained no more, and are more code.

## Leaders that stay awake

| Between turns | 40,000 connections, 4 s withheld | The same, 27 s | The same, 111 s | 1,000 connections, 1 s | The same, 4 s |
| --- | --- | --- | --- | --- | --- |
| All replicas sleep | 9.5 / 20.3 | 15.3 / 34 | 31.7 / 56 | 7.7 / 13.8 | 7.4 / 15.6 |
| Leaders poll for 1 ms | | 13.4 / 27 | | 6.6 / 17.2 | 7.6 / 17.1 |
| **And yield between polls** | 7.9 / 18.3 | | 22.7 / 44 | | 6.7 / 16.4 |
| Followers poll too | | 18.6 / 37 | | | |
| Only the nine log threads poll | | 19.6 / 65 | | | |

The first and third columns hand over from 0.3 ms, and the second from 0.1, which sleeping makes worse. Gateways and the generator already spin on
17 cores, so there is room for three more and not for nine. The yield seems to matter because the log thread that a leader wakes is often queued on
the leader's own core. A leader polls only while its log takes over 1 MB/s, and only where there are two cores for each node.

All of it together, against none, in one run each: 7.9 / 18.3 against 8.6 / 20.5 on a quiet host, and 22.7 / 44 against 25.4 / 102 on a bad
one, both still handing over from 0.3 ms; at 800,000/s, 9.3 / 18.7 against 10.2 / 20.5.

## What gained nothing

- The spare follower's entries every 0.5, 5 or 10 ms instead of 2: medians of 14.0, 13.2 and 14.0 against 12.9.
- Gateways that poll every 0.1, 0.2 or 0.8 ms instead of 0.4. An order gets through up to 0.3 ms sooner, and the trade no sooner, or by 0.3 ms with 1,000 connections.
- Gateways that sleep instead of spinning: 8.3 / 15.4 against 7.9 / 18.3, and no more than half a core saved. Yielding in their spin: 8.2 / 21.6.
- The generator sleeping too. It lowers the median by a fifth to a third on a crowded host, but then its own lag makes the tail.

## Why snapshots cost so much

With every replica taking snapshots without a break, and 1,000 connections:

| Writing | 4 s withheld | 41 s | Mean of the four commits, first column |
| --- | --- | --- | --- |
| Paused, with lines still being saved | 6.5 / 14.3 | 10.3 / 23.9 | 0.96 |
| **256 KiB and a sync at a time** | 8.5 / 16.8 | 13.4 / 24.8 | 1.40 |
| With 3 ms between | 7.3 / 77 | 11.2 / 23.3 | 1.14 |
| 64 KiB | 7.9 / 20.2 | 10.7 / 26.7 | 1.24 |
| 64 KiB, with 1 ms between | 7.1 / 24.0 | 10.7 / 23.1 | 1.10 |

The cost is all in the commits, not in applying: the log's syncs queue behind the snapshot's on the one disk. Pacing lowers the
median's rise in step with the rate, and leaves the p99 alone, while a snapshot would take several times as long, and so would the
replay. We first kept full speed, and [made snapshots rare](replay-first.md). They are now [direct and paced](background-writes.md).

## Inside a commit

Every replica wrote the time of each step of each entry, and the files were joined. Means in us of the middle fifth, by the quicker follower, before
the changes below:

| | Order management | Matching | Bus |
| --- | --- | --- | --- |
| To the follower's loop | 169 | 142 | 104 |
| Waiting for the sync before | 122 | 38 | 99 |
| Waking the log's thread | 51 | 53 | 45 |
| The write and the flush | 416 | 458 | 397 |
| Back to the loop, and its acknowledgement | 108 | 89 | 64 |
| To the leader, and its own sync | 124 | 74 | 74 |

The disk is about 70% busy, so [fewer requests](background-writes.md) make every sync quicker. 56eac96 holds all of these designs behind switches.
Cells are a trade's p50 / p90 in ms over 40,000 connections. The p99 of a sixth of a run is mostly luck.

| Each by itself | Withheld 7 s | 27 s | 64 s | Kept |
| --- | --- | --- | --- | --- |
| None | 6.56 / 9.1 | 6.59 / 10.2 | 9.67 / 20.8 | |
| The log's thread acknowledges | 6.34 / 8.7 | 6.34 / 9.1 | 9.66 / 19.5 | No |
| That, and it starts its next write itself | 6.11 / 8.4 | 6.13 / 8.2 | 9.20 / 25.4 | The second half |
| Followers always apply on their second thread | 6.33 / 8.4 | 6.40 / 9.3 | 9.42 / 21.3 | No |
| A follower becomes the spare only after six lost races | 6.59 / 8.9 | 6.55 / 8.8 | 9.82 / 18.5 | No |
| An entry of requests at most every 1.2 ms | 6.54 / 8.8 | 6.38 / 8.8 | 9.37 / 18.6 | Yes, under load |

| Together | 5 s | 12 s | 32 s |
| --- | --- | --- | --- |
| The first three | 6.12 / 8.1 | 7.12 / 10.4 | 7.59 / 11.6 |
| And a lasting spare, fed every 5 ms | 5.99 / 8.1 | 6.84 / 9.8 | 7.36 / 12.3 |
| That, and the gap of 1.2 ms | 5.80 / 8.7 | 6.27 / 9.3 | 6.92 / 11.4 |
| That without the gap, with receipts held 0.5 ms for their results | 5.68 / 8.0 | 6.68 / 9.5 | 7.28 / 11.4 |
| With the gap, and the bus holding results too | 5.86 / 8.1 | 6.51 / 9.4 | 6.89 / 11.6 |

- Acknowledging from the log's thread gains 0.2 ms. But a second thread must then write the link and the witness, and with TLS, whose records are numbered, it
  cannot prepare the frame. So it would help only where nodes share a machine, at the most delicate place in Raft.
- Followers that hand over would throw away what their loop has just fetched during the commit.
- A spare that is fed every 5 ms delays the reports that it serves. Held receipts gain nothing on top of the gap.
- An entry every 0.4 ms, not 1, gets an order in 0.3 ms sooner and its trade out 0.8 ms later.

## Against earlier builds

Three alternating runs of 60 s at af4f2ed gave a trade's median as 8.4, 9.0 and 9.1 ms against 20.9, 9.9 and 9.9, and its p99 as 20.7, 19.9
and 21.7 against 54.9, 22.7 and 19.5. The new code had more withheld from it than the two good runs of the old, so it is steadier on a
bad host, but on a good one its p99 is no better. That is 2.8 times the five-commit floor, against a target of 0.75. Half of the slowest trades' wait
is in the commits, at 3 ms each, and a quarter in applying, at 2. Snapshots run for much of such a minute, and are the next suspect for both.

Then came the changes above, [the scheduler](scheduling.md), [background writes](background-writes.md), [the look-ahead during a commit](applying-orders.md),
[shared writes](gateway-writes.md) and a warm-up. Alternating runs, as a trade's p50 / p99 in ms, with the seconds withheld:

| Runs of | f5af58e | After | The floor's p99 |
| --- | --- | --- | --- |
| 40 s, with 6c139f6 | 29.6 / 116 (246), 32.1 / 163 (268), 11.7 / 28.9 (43) | 7.5 / 15.8 (26), 13.3 / 41.5 (72), 7.4 / 17.1 (14) | 8.0 to 9.0 |
| 60 s, with f0714d9 | 9.8 / 23.4 (35), 9.2 / 24.4 (46), 7.2 / 16.2 (4) | 6.3 / 12.9 (5), 6.6 / 14.4 (6), 8.4 / 21.8 (36) | 7.6 to 8.6 |

Much of the difference is the host's. At like amounts withheld, the median is down by about an eighth, and the p99 by 7 to 20%.

In turn with 0.1.0, for 60 s: 6.1 / 11.8 (7), 8.1 / 22.4 (58) and 6.5 / 12.9 (14), against its 11.7 / 38.8 (90), 16.0 / 36.3 (164) and 9.8 / 23.8 (43).

Answers became quick enough to show an old fault: two audits found 3 of 1.5 million dated up to 0.12 ms after they arrived. The group's clock rounded up; ad24212 mends it.

## What is left

The middle tenth of trades, in the two quiet runs:

| Stage | ms | Least |
| --- | --- | --- |
| The generator, and through a gateway to an entry | 1.6 | 0.3; the rest is the gap between entries, which buys quicker syncs |
| Four commits | 3.6 | 3.4 when syncs run back to back; perhaps 1.6 on an idle disk, by estimate |
| Four applies | 0.6 | |
| Three hops between groups, and through the bus | 0.4 | |
| To the reader | 0.3 | |

So the median is within 2 ms of what this disk allows, and the p99 is twice the median. The slowest 1% spend 4 ms in a gateway, 7 to 12 in commits
and 2 to 4 in applies, in scattered stalls of threads that are queued or of cores that the host has taken. The floor has few such stalls because it keeps few cores busy. We keep
23 busy, 16 of them with the traders' sockets, which the floor does not have.

With free syncs the median is still 4.3 ms against the floor's 0.9, as in 0.2.0. The gap between entries only costs there, and does not yet depend on the disk.
