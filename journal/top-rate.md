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
The queue holds about 2 ms, and drains every 5 ms, since some duties need the machine at rest.

| Option | Why not |
| --- | --- |
| Longer stretches | [Tried before](one-thread.md). They close the gaps only by holding output back |
| The loop decides which commands can be staged | It would read the machine while that changes. The bus's answer depends on its streams |
| Every queued stretch has a mark | Simpler, but the top rate would pay for the undo log |
| The thread reads the log by itself | Cuts, reads and the commit index would all cross threads |

