# One group's top rate

## The problem

The aim was twice 0.6.0's rate at a trade's p99 of 25 ms. Nobody had measured that rate, and 0.7.0's builds were suspected of being slower near it. They were: on one host at 700,000/s, the p99 was 47 ms against
0.6.0's 24 (one run each, 10 and 2 s withheld). Order management's applying thread is [the first to be full](peak-roofline.md), and yet it had been only two thirds busy when the cluster fell behind.

## Method

- **A ladder.** A trial build raises `bench`'s rate by 100,000/s every 2 s, and gives each step's waits. The load is `steady` over 1,000 connections, whose rate swings by half every 10 ms. Every answer is checked.
  The machine is a 32-core AMD EPYC that ran nothing else.
- **Gaps.** That build also adds up the time between two stretches, whenever the log had more at the end of the first.
- **The machine alone.** Builds are loaded into one process and given the same entries by turns, on a crowded Intel machine, in processor time. A build against itself differs by 1%. Instructions are
  [counted exactly](applying-in-a-cluster.md#method), after a node's own warm-up and with a snapshot every million requests. Earlier benchmarks had neither.

## What was wrong

| Offered, thousands a second | 600 | 700 | 800 | 900 | 1,000 | 1,100 |
| --- | --- | --- | --- | --- | --- | --- |
| A trade's p50 / p99, ms (3 s withheld) | 10 / 27 | 10 / 18 | 13 / 44 | 23 / 39 | 47 / 97 | 85 / 1,005 |
| The leader's thread: applying; in gaps, % | 45; 7 | 56; 8 | 56; 8 | 75; 13 | 83; 10 | 79; 14 |
| A follower's | 55; 25 | 60; 24 | 70; 24 | 78; 21 | 82; 18 | 87; 13 |

1. **The thread waited for its loop.** After each stretch the loop had to finish its turn, copy the output and plan the next. A follower's loop sorts and sends reports, and queues for a core nearly as long as it runs. So
   from 800,000/s a follower had no idle time at all, and a quarter of it was gaps. Every release waits for a follower's digest.
2. **The undo log cost a fifth.** Its `add` had a test and a call to grow, so Java did not inline it, and a request makes over 30 writes. We had put it at a few percent, from a profile's leaf frames.
3. **The check for snapshots was compiled as a rare case.** An edit first asked whether its array was watched. No array is until the first snapshot, and by then Java had optimised that method for good, since a node allows
   it no traps. So each of a request's dozen edits saved its registers and made a call. The warm-up does take snapshots, but too late. No benchmark of the machine alone took any.

Together, 2 and 3 had helped to bring a request from 4,550 instructions to 6,900.

## What was changed

| The machine alone, against the build before | Applying early | Applying what is committed |
| --- | --- | --- |
| Before | 1 | 0.84 to 0.87 |
| The undo log is a ring outside the heap, which is always written, and has one place when it is off | 0.95 | 0.88 |
| **And an edit has one test, with no jump on whether it is watched** | 0.87 | 0.79 |

The digests are the same. Applying early still costs a tenth more, probably because its 500 bytes of log a request pass through the cache. A thread that is behind applies committed entries, and does not pay that.

Matching keeps its jump. Without it, it was 5% quicker with snapshots but 14% slower without, as in `bench-book`, and it is not the limit. With it, the two are 0 and 3% slower.

**Stretches are now queued.** The thread stages its own output, and goes on to the next that the loop has planned. One that stops short, at a pause, a barrier or after 2 ms, makes those behind it do nothing.
The queue is bounded, and drains now and then, since some duties need the machine at rest.

| Option | Why not |
| --- | --- |
| Longer stretches | [Tried before](one-thread.md). They close the gaps only by holding output back |
| The loop decides which commands can be staged | It would read the machine while that changes. The bus's answer depends on its streams |
| Every queued stretch has a mark | Simpler, but the top rate would pay for the undo log |
| The clock tells when a rest is due | A slow simulated processor pays for each reading, and `ReplayTest` ran out of time. The stretches' own times tell as much |
| The thread reads the log by itself | Cuts, reads and the commit index would all cross threads |

## On a cluster

Cells are a trade's p50 / p99 in ms. Each row is one run, and only the rows of one block ran on the same machine.

| Offered, thousands a second | Withheld, s | 700 | 800 | 900 | 1,000 | 1,100 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The queue and the ring | 12 | 10 / 25 | 16 / 63 | 17 / 34 | 67 / 2,173 | 126 / 4,133 | 136 / 2,320 |
| 0.6.0 | 0 | 12 / 26 | 14 / 30 | 17 / 35 | 21 / 44 | 45 / 102 | 81 / 136 |
| As the first, but nothing early on a busy thread | 14 | 16 / 29 | 26 / 160 | 44 / 188 | 107 / 4,395 | 227 / 3,748 | 109 / 2,275 |
| | | | | | | | |
| All the above: 2 ms queued, a rest every 5, and 4 ms in the leader's log | 7 | 10 / 44 | 12 / 27 | 15 / 54 | 55 / 2,195 | 222 / 3,783 | 180 / 2,394 |
| 0.6.0 | 5 | 14 / 31 | 16 / 30 | 38 / 97 | 46 / 76 | 183 / 350 | 234 / 715 |
| **5 ms queued, a rest every 25, and 10 ms in the log** | 8 | 9 / 20 | 15 / 32 | 25 / 67 | 46 / 114 | 54 / 133 | 96 / 527 |

**Twice 0.6.0's rate is missed. The two are about level,** at some 700,000/s for a p99 of 25 ms, and an order still takes about 19 us of the cluster.

- With the first limits the gaps only fell to 11 to 20% on a follower, whose loop took a third of a millisecond to notice each end. With the last they were 5 to 11%.
- The last row changed three things at once, and they were not timed apart. The code has its limits for followers and for the log. A leader keeps the short queue, since queries wait for its rests, and so does a replica
  that is copying a snapshot. That mixture was not in these runs.
- A p99 of seconds just past the limit is the price of equal turns: the whole shortfall lands on the few busiest accounts, where 0.6.0 spread its first 5 MB over everybody. So a tenth of capacity looks like a factor of ten.

The two suspects were not the cause.

| Suspect | Found |
| --- | --- |
| Applying while syncing | Switched off, the p99 was 46, 55 and 170 at 700,000 to 900,000/s (22 s withheld), against 18, 44 and 39 (3 s). Off only on a busy thread, it was no better either. It stays on |
| The shrinking window and the leader's limit | Without both, a middle trade waited over 110 ms in each of its two applies, against 10, though on a far noisier host (75 s). They stay, but 4 ms was too little |

## The roofline

A request takes about 5,900 instructions, and 0.75 to 0.85 us of an applying thread on a full machine, where virtual cores probably share real ones. That allows 1.2 to 1.3 million/s. The load's swings bring a p99 of 25 ms at about two thirds of that.
Twice 0.6.0's rate needs under 0.45 us, or some 3,300 instructions.

| Part | Share of the instructions | What could go |
| --- | --- | --- |
| Edits and writes: bounds, the digest, the parity, the snapshot's check and the undo log | About a quarter | Little. Each serves a promise |
| Encoding reports, the record and orders | About a quarter | A template for acceptances saved 1 to 2% of all, and no time that showed (43f2b38a, reverted) |
| Decoding and looking ahead | A fifth | Nothing new |
| The rules | The rest | Java's usual trap limits would take a tenth or more off the whole, for [pauses](warm-up.md#traps) |

Testing whether the undo log is on, with no call behind the test, was 2% quicker when off and 14% slower when on. So no one thread will double. What is left:

- A follower's applying thread queues for a core for a ninth of the time, and its loop for nearly half, probably behind each other. A core of its own for that thread was not tried again.
- A path for plain orders and cancels that is written for speed alone. It would state the money rules twice.
- [Several groups](scale-out.md), which share nothing.
