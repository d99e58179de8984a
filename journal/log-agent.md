# A log agent, lasting spares, and batches that clock themselves

## The problem

At 300,000 orders/s a commit took 0.9 ms, and we had blamed the disk. A trace of the scheduler and the block layer, 4 s long and on a
machine with some other work, showed that the disk is the smaller part:

| Step | Median, us | p99 |
| --- | --- | --- |
| The disk writes a block | 68 | 430 |
| It flushes | 51 | 199 |
| A log's thread is woken, three times a sync | 28 | 640 |
| A loop is woken | 31 | 684 |

The log's threads spent as long queued as running, mostly behind replicas' loops, and while six cores were idle. So a commit is a chain of
wake-ups, each with a long tail. The follower that commits did without also changed with nearly every entry, so it still made 70% of the
leader's syncs. And three constants, of 1.2, 1.5 and 2 ms, suited only this disk.

## The agent

| Option | Why, or why not |
| --- | --- |
| The follower's loop writes the log itself | A stuck disk would silence its heartbeats and `status` |
| Linux's asynchronous I/O from the loop | Submitting blocks on a frozen file system, or on the journal for the file's time |
| A thread that owns the peers' sockets and Raft, with queues to the rest | Every duty reads the replica's state, and would become asynchronous |
| Two equal threads that pass the loop between them | Netty's loop belongs to one thread |
| **The log's thread stands in for the loop, under the loop's lock** | The program stays single-threaded, so TLS, the witness and Raft need no change |

While it has no write, the agent waits for the leader's socket itself. It reads, appends, writes, testifies and acknowledges. During the
write the loop has the socket again, so a stuck disk is what it always was. The loop applies with the lock released, on its own core, which keeps
what it fetched during the commit. On a leader the agent wakes the loop only if its sync may be all that a commit lacks.

The agent does only the routine (`Replica.runErrand`). A vote, an admission or a change of role is left to the loop, since a bus member must mark
its disk between granting a vote and syncing it.

## Spares

A follower is a spare while a majority is quicker by its measured syncs, and it must be 1.5 times as quick as another to take its place. It syncs once in 16
of its own sync times, or once a heartbeat. A member whose sync has taken twice its usual time counts as quicker than nobody, so a stall
costs about 1 ms more here, where it cost up to 2. Order management's spare has readers, so it gets each entry and each commit at once,
marked as needing no sync yet. A node of 0.4.0 ignores the mark.

Our first rule brought a spare in when the other had taken 1.5 times the *spare's* usual time. That waits longest where the spare is far away.

## Batches

Entries of requests are three of the leader's syncs apart. The time follows the syncs' mean down at once and up by 3% a sync, so that one stall does not
widen the gap. The first request after a pause leaves at once. The second and third sync count for at most 2 ms together, because spacing only pays
where nodes share a disk and cores. The simulator, whose nodes share nothing, showed that. Cells are an answer's p50 / p99 in ms at 5,000/s, in one seed:

| Syncs take up to | 0.1 ms | 1 ms | 10 ms | 0.1 ms, zones 2 ms apart | 1 ms, zones |
| --- | --- | --- | --- | --- | --- |
| The fixed timers | 3.0 / 4.5 | 5.7 / 8.2 | 30.6 / 40.4 | 12.8 / 15.1 | 14.5 / 17.9 |
| No gap | 2.3 / 3.0 | 5.0 / 6.9 | 31.0 / 43.6 | 11.2 / 12.1 | 13.6 / 15.9 |
| One sync | 2.3 / 3.1 | 5.1 / 7.0 | 32.1 / 44.8 | 11.3 / 12.1 | 13.8 / 17.6 |
| Two | 2.3 / 3.1 | 5.4 / 7.5 | 32.6 / 45.5 | 11.3 / 12.2 | 13.9 / 16.3 |
| Three, with no limit | 2.4 / 3.3 | 5.6 / 8.0 | 33.9 / 49.8 | 11.5 / 12.3 | 14.2 / 16.6 |

So the slowest disks are still a tenth worse at p99 than before, probably because a commit no longer takes the quicker of two erratic followers. For this
table a batch was closed when its write began. A simulated job runs at the end of its wait, which lets entries join a sync that is under way, and at first made any gap look costly.

## Each change by itself

The switches are in 3b020c8a, with `scripts/variants`. All variants [took turns within one run](order-path.md#measuring-on-a-noisy-host), for about 2.4 s each, at 300,000/s over 40,000 connections on 32 AMD EPYC cores.
Cells are a trade's p50 / p90 / p99 in ms from when it was sent, and only one column compares. The p99 of so short a time is mostly luck. Columns
are headed by the seconds that the host withheld in 80.

| | 5 | 33 | Replicas' cores | Disk writes a second |
| --- | --- | --- | --- | --- |
| No agent, and no spare | 6.8 / 9.4 / 12.6 | 10.0 / 18.4 / 31.3 | 6.2 | 22,200 |
| A lasting spare | 6.8 / 9.7 / 13.3 | 10.3 / 16.9 / 24.7 | 5.9 | 17,100 |
| And the agent, which keeps the socket during a write | 6.6 / 8.8 / 11.6 | 9.3 / 14.9 / 20.7 | 6.0 | 16,700 |
| That, with followers that apply only every 5 ms unless they have readers | 6.7 / 9.1 / 12.3 | 9.5 / 15.6 / 22.0 | 5.8 | 17,100 |
| That, with the loop reading during a write | 6.8 / 9.4 / 13.5 | 8.7 / 13.8 / 18.6 | 5.9 | 16,900 |
| That, with the loop always reading too | 6.7 / 8.8 / 12.0 | 9.5 / 14.7 / 21.0 | 5.9 | 16,600 |
| The fourth, with order management's spare sent nothing while it rests | 6.4 / 9.3 / 13.0 | 8.0 / 12.5 / 18.0 | 5.6 | 16,700 |

The last row costs an answer 1.5 to 3 ms at the median, so it lost. Applying every 5 ms saves 0.2 cores, which did not pay for a second way of waking.

| Entries of requests | 2 | 2 | Disk writes a second |
| --- | --- | --- | --- |
| At once | 6.4 / 9.1 / 14.0 | 6.4 / 10.2 / 15.1 | 24,100 |
| 0.6 ms apart | 6.2 / 9.1 / 14.6 | 6.7 / 9.8 / 14.1 | 21,900 |
| 1.2 to 1.5 ms | 5.7 / 7.3 / 9.9 | 5.8 / 8.3 / 12.3 | 18,100 |
| 2 ms | 6.1 / 7.8 / 10.2 | 6.4 / 8.3 / 10.6 | 13,800 |
| 1.2 to 1.5 ms, with receipts held 0.4 ms for their results | 5.5 / 8.2 / 15.2 | 5.7 / 8.1 / 11.7 | 17,100 |
| That, and requests join any commit that starts after 0.5 ms | 5.6 / 7.2 / 10.1 | 5.7 / 7.9 / 12.7 | 18,300 |

| Scheduling | 6 | 3 | Replicas' cores |
| --- | --- | --- | --- |
| Leaders poll for 1 ms | 5.7 / 7.5 / 13.4 | 5.5 / 7.0 / 10.3 | 5.7 |
| For 0.1 ms | 6.0 / 7.6 / 9.6 | 6.1 / 7.8 / 9.6 | 4.9 |
| Not at all | 6.5 / 8.4 / 10.6 | 6.2 / 7.9 / 10.3 | 4.5 |
| Not at all, with real-time loops and agents | 5.6 / 8.0 / 14.0 | 5.5 / 7.5 / 16.9 | 4.6 |
| 1 ms, with each replica confined to three cores | 5.4 / 7.5 / 10.9 | 5.5 / 7.0 / 9.4 | 5.5 |
| 1 ms, with 11 cores for the replicas alone | 5.5 / 7.5 / 11.4 | 5.2 / 6.7 / 8.3 | 5.6 |

Polling costs 1.2 cores and buys 0.8 ms at the median, with no difference at p99 that so short a run can show. It stayed, because it matters more on a bad host.

## On a bad host

One run each, of 4 to 13 s. The host withheld so much, and so unequally, that these say little about the two builds. The new one's figures include changes to the gateways.

| A trade's p50 / p99 in ms, from when it was due | 0.4.0 | Withheld, s | After, with its variants mixed | Withheld, s |
| --- | --- | --- | --- | --- |
| 40,000 connections | 30.7 / 63.5; 14.2 cores | 135 | 16.0 / 50.9; 14.8 cores | 39 |
| Free syncs, 200 connections | 4.7 / 13.2; 14.1 cores | 20 | 4.0 / 15.0; **17.2 cores** | 8 |
| 40,000 connections, beside 12 busy loops | 26 / 1,330 | 15 | **102** / 409 | 26 |

Beside the busy loops both builds fell behind, the generator by a second or two, and neither held an election. The new one's median was in applying, where its leader waited for a core.

| In the first of those runs, from when it was sent | p50 / p90 / p99 | Replicas' cores | Kept |
| --- | --- | --- | --- |
| As built | 15.3 / 26.6 / 34.6 | 5.4 | |
| The loop yields before it applies, for the threads that it has woken | 15.1 / 23.8 / 31.0 | 5.4 | No: within the noise |
| The bus relays results before it sends to its followers | 14.1 / 29.0 / 38.9 | 5.3 | No |
| Leaders poll for 0.1 ms | 16.8 / 28.7 / 40.0 | 4.7 | No |
| They never poll, and yield | 16.8 / 35.4 / 65.8 | 4.4 | No |

With free syncs, a least gap of 0.4 or 0.8 ms saved only 0.2 of the replicas' 6.4 cores. Beside the busy loops, not polling gave 33 / 140 / 190 against 58 / 146 / 179, and
a leader that stopped polling whenever a yield had cost it a millisecond gained nothing. These switches are in b2055e6e.

## What is left

The aim was half of 0.4.0's p99 on 9 cores, and it is missed. The middle tenth of trades on a quiet host, in ms:

| Stage | Now | Least | Tried |
| --- | --- | --- | --- |
| Four commits | 3.0 | About 1.2: a write, a flush and two hops each | The agent, spares, fixed cores and real-time threads. The last two gain 0.1 a commit, and cannot be defaults |
| Through a gateway to an entry | 1.25 | 0.3 | A smaller gap loses more in the commits than it gains here |
| Four applies | 0.7 | | Applying no longer holds up an acknowledgement. A leader's input still waits for it |
| Hops, and to the reader | 0.65 | 0.3 | Relaying first |

A sync still needs two or three wake-ups after interrupts. In the trace, three quarters of those put the log's thread on a core that was busy, where the slowest tenth
waited 0.2 ms, against 0.05 on an idle one.

## Wrong guesses

- That the disk's queue made a sync take 0.4 ms. Its two requests take 0.12.
- That a follower's hand-offs were most of a commit. Removing both gains 0.05 to 0.1 ms of 0.9 on a quiet host, and 0.2 to 0.4 on a bad one.
- That a failing scenario of `ExchangedDigestsTest` only counted on luck. We changed its timing, and a model that checked the change objected, rightly. A spare with a slow processor rested
  and was sent a frame for each entry, so a commit that needed it took over 20 ms instead of 13, and a follower that had diverged learnt of it that much later. Now a member whose syncs take half a heartbeat
  never rests, and as a spare gets four frames a sync. Not resting was not enough by itself. The scenario is as it was. The table of slow disks above is from before this.

`ReplayTest` did count on its log's length. Its 5,000 requests now make 3,217 entries, a tenth fewer, so replays ended early. And one check followed a divergence at entry 3,036, where it takes
two to contradict a node, which is [S15](bug-s15-diverged-leader-beside-a-replay.md). It now has 6,500 requests, and asserts that two follow. The test of S15 itself now makes sure that its command follows the last check.

## The gap again, once entries are applied while they sync

An entry is now released about two syncs after it is proposed, so three looked too many. db0419bc (reverted) proposes one sync after the last entry if that has been released, and otherwise keeps the gap. It would widen
by itself when cores or the disk are short. Cells are mean ms of the middle tenth of answers at 300,000/s over 40,000 connections, one run each.

| | Seconds withheld | Into an entry | The three commits | An answer's p50 / p99 |
| --- | --- | --- | --- | --- |
| **Three syncs** | 16 | 1.45 | 3.55 | 9.0 / 40.8 |
| The new rule | 93 | | | 19.2 / 90 |
| That, with at most two syncs, and polls every 0.3 ms | 15 | 1.23 | 4.77 | 10.5 / 30.3 |

The host was too noisy to decide, but the one fair pair repeats the earlier finding: what the way in gains, the commits lose. By arithmetic the rule can gain 0.2 ms, half of the 0.4 that it takes off the gap.
The least of 0.3 ms needs a gateway that does not rest and an entry for each sync, and [that filled the machine](gateway-pace.md#three-loops). It may pay where gateways and groups have hosts of their own, which was not tried.
