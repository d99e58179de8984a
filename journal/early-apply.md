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
