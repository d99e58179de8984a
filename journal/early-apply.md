# Applying an entry while it syncs

## The problem

Since [output waits for a majority's digest](agreed-output.md), each of a trade's four commits was followed by a second round: the leader told its followers of the commit, they applied
the entry, and they sent their digests. On one quiet host that was [3 ms of a middle trade's 9.8](where-the-time-goes.md), and 7 of the slowest trades' 24. Between zones it doubled the messages
that a trade waits for, from 8 to 16. Meanwhile every loop was idle for the 0.9 ms of each sync.

## The options

All times are in ms, from `bench --fault none` at 300,000 orders/s over 40,000 connections, with fsync on, on a 32-core AMD EPYC virtual machine. The host's noise outweighs any change once it has
withheld more than about 10 s of processor time, so each run has that figure after a semicolon. Steps are the messages between zones that follow each other, with 3 and 5 replicas.

| Option | A trade's steps | Result |
| --- | --- | --- |
| 0.6.0 | 16, 16 | A median of 8.3 on a quiet host: 1.45 into an entry, 3.5 in commits, 2.4 in applies and digests, 0.9 in hops |
| A follower infers the commit from its leader's sync | 8, 16 | Medians of 8.9, 8.1 and 10.0 against 7.5 and 8.4. We had guessed that the round trip was the cost. It is the waking and the applying, which only an overlap hides |
| Apply early, and replay after a cut | 8, 8 | The sketch: a median of 6.2, with 0.35 in applies. Its fairest pair, with a shorter gap between entries, was 5.7 / 11.1 against 8.1 / 14.8. But see below |
| Apply early, and undo the Java heap as well | | Not built. Every cache and every paused command would need undo code, now and in future |
| **Apply early; undo flat memory, and give it to a new machine** | 8, 8 | Chosen. Every heap field must already survive a restore, so none needs undoing |

A replay after a cut looks rare, since after one fault the electing majority is never cut. But the deposed leader is. If another member fails before it has returned and replayed, output waits for that replay,
and a flapping link can do this alone. That breaks a promise, and would have saved only about 250 lines of 650.

## The first prototype gained nothing

It had the undo log, and passed 300 seeds, and 150 more with an undo forced after every eleventh stretch. A trade took 9.6 and 10.1 steps, since checks and calls waited for their commit, and held up all behind them.

| Host | 0.6.0 | The prototype |
| --- | --- | --- |
| AMD, its one quiet run | | 7.7 / 41.9, with 1.1 in the applies |
| A slower Intel host, whose cores were full | 19.8 / 69; 4 and 13.8 / 60; 2 | 31.5 / 112; 5 and 29.8 / 142; 5 |
| That host at 150,000/s | 5.0 / 10.8; 1 and 7.0 / 14.6; 1 | 6.8 / 20.5; 9 and 7.2 / 26.5; 5 |

In the last pair the applies fell from 1.9 to 0.8, but the commits rose from 3.2 to 4.1. Applying took 1.6 us an order against 1.3, and the leaders' compilers were still 28% busy.

## Where the gain had gone

These were found by reading, and mended together in cc7226b2. **They were not timed one by one,** since a run's noise is larger than most of them.

| Cause | Now |
| --- | --- |
| A leader applied the next entry before it released the last, so a commit's output waited for a whole apply | It releases first, and sends before it applies again |
| Each release of a block asked the machine how much its sender may trim, and so waited for the worker's next stretch | Only the bus's program asks |
| Checks, ticks and cursors' commits were barriers. They come ten or more times a second, which is the p99 | They go early. A check's digest is still sent only after its commit, since that message has no term |
| A follower sent its digest and its acknowledgement apart, and a leader its digest and its commit | The first waits for the second, unless a commit may already wait for it |
| Each stretch's output was copied to a new array | The arrays are used again |
| A write logged its word's old value, with a second read, and each mark wrote a pointer into every array | It logs the changed bits, which the parity needs anyway. Their order does not matter |

The warm-up needed no change, since its groups apply early too.

## Results

One build with the mechanism switched off and on, in this order. A fresh machine gets quicker over its first ten minutes, so the last pair is the fairest. Every answer was checked.

| | A trade's p50 / p99; withheld | An answer's | Cores | A middle trade's four applies | Its four commits |
| --- | --- | --- | --- | --- | --- |
| Off | 8.94 / 18.9; 5 | 9.7 / 20.2 | 15.8 | 2.58 | 3.78 |
| **On** | 6.59 / 14.2; 1 | 8.0 / 19.1 | 16.2 | 0.53 | 3.80 |
| On, and order management's leader always applies on its second thread | 6.46 / 14.6; 2 | 8.0 / 21.4 | 17.2 | 0.54 | 3.77 |
| On, with no message for a commit whose digest the follower has sent, and never staying with the second thread | 5.92 / 12.4; 2 | 6.8 / 15.4 | 15.6 | 0.40 | 3.41 |
| Off | 8.47 / 16.7; 2 | 8.9 / 18.5 | 15.8 | 2.38 | 3.61 |
| **On** | 5.50 / 11.1; 0 | 6.2 / 13.9 | 15.4 | 0.42 | 3.13 |

So the applies lose 2 ms, the median a quarter to a third, and the p99 as much. **Half of the p99 is missed.** The slowest 1% now spend 3.4 ms on the way into an entry, 6.2 in the commits and 1.4 in the applies.
The same commits alone take 3.2 / 4.3, and the log's threads wait for a core for 55 to 85% as long as they run.

| Elsewhere, one run each on a later trunk | Off | On |
| --- | --- | --- |
| On 20 cores, with the generator | 23.3 / 157; 0 | 20.3 / 70.7; 0 |
| At 1,000,000/s, where both fall behind | 74 / 615; 15 | **135 / 3,383**; 3 |
| Fewer messages for commits, by itself, against none | | 7.29 / 16.3; 3 against 6.95 / 14.4; 3. Dropped |

That pair ran once, at the edge of what its host could hold. At the top rate the machine always has committed work, so little is applied early. But releasing first kept the worker idle between stretches. It now gets its stretch first, which has not been timed.

A trade takes 8 steps with three replicas and with five, and so does an answer, in nine of ten (`StepsTest`). The [look-ahead during a commit](applying-orders.md#doing-half-of-it-during-the-commit) is deleted.
Early applying starts with the seventh rules, since 0.6.0 ignores digests beyond its commit. So a cluster is slower during an upgrade, by about two fifths of order management's applies.

## An undo

| Accounts, with two balances each | A new machine | Its take-over, with the passes of a restore |
| --- | --- | --- |
| 40,000 | 1 to 6 ms | 7 to 37 ms |
| 10,000,000 | 1 to 2 ms | 365 to 572 ms |

Those are from a crowded machine. The passes found the used accounts and counted overflowed balances. They are now made only if an undone command had opened an account, or a balance has ever overflowed.
The bus keeps its cursors on the heap, so it lists their moves instead. What it tells a sender or order management leaves those out.

Still barriers: fences, operators' calls, changes of members, and guests' blocks. A snapshot that is due holds up early applying for one commit.

## What the tests found

- Three planted bugs had passed 40 seeds each in the prototype: keeping the trail after an undo, keeping peers' digests after a cut, and an opinion from another term. **They passed our first scenarios too.** The third member's
  verdict stopped the diverged replica before any command. A check at the stale digest's index settled the false dispute at once. And the operator asked the new leader, whose question displaced the old one.
- The prototype forgot an agreed snapshot's digest in an undo, and could spill the log under a paused command. Both were found by reading.
- `CrowdedLogTest` had passed by luck. A leader that had released all that was committed let in every waiting batch, and early applying makes that usual. It must now also have applied its whole log.
- `TickTest` showed an older bug. A member that has rebooted asks for the tick as it connects, and ignores the answer, which is from beyond its term. If it was elected before the next round of questions, the orders on their way
  expired. It now asks in each new term.
- `SlowLinksTest` showed another. Every frame from a leader put off the next probe, so a distant one fell silent a round trip after each spell of traffic, and handed over. A leader is now probed whether or not it is heard.
- Three older planted bugs, which release without a majority, went unnoticed. A contradicting digest now comes with the acknowledgement, and stops the leader as it commits. Their scenarios hold the digests back.
