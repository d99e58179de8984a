# What the slowest trades meet, once entries are applied while they sync

## The problem

At 300,000 orders/s over 40,000 connections, [applying while syncing](early-apply.md) had given a trade's p50 / p99 of 5.5 / 11.1 ms. Later builds gave 6.5 / 18.4 and 7.0 / 14.4, and the aim was a p99 of 7.7. **It is missed.**
Three quiet runs of c8f484ea gave 6.5 / 13.2, 5.8 / 10.9 and 6.0 / 12.3, in turn with 0.6.0's 7.9 / 15.5, 7.5 / 14.6 and 10.1 / 24.3. So most of that loss was the host's. The rest was snapshots, which now come five times as often.

## Method

The machine is a 32-core AMD EPYC virtual machine that ran nothing else, with fsync on and every answer checked. The switches, stamps and scripts are a patch in 54d56426.

- **Traces.** Every replica stamps each step of each entry. `scripts/tail-causes` finds the member that each commit of a sampled trade waited for, and joins its steps with the kernel's trace of the scheduler and the disk.
  Tracing adds a quarter to the wait, and no traced run on that machine was wholly quiet.
- **Switches** are [drawn at random for each slice](order-path.md#measuring-on-a-noisy-host) of 0.23 s, and the slices' own p50 and p99 are fitted to them. That hardly sees an event that comes once a second or less.

## Inside a commit

Mean ms of a middle trade's four commits, and of the slowest 2%, in a traced run with 4 s withheld.

| Step, for the member that was waited for | Middle | Slowest |
| --- | --- | --- |
| To the follower's log | 0.60 | 0.77 |
| Waiting for the sync before | 0.59 | 1.04 |
| Starting the write | 0.35 | 0.46 |
| The write and the flush | 2.68 | 4.34 |
| The acknowledgement, until the leader's loop has it | 0.75 | 1.26 |

The leader's own sync was the later one in three commits of ten. A follower's log thread wakes three or four times for a commit: for the entry, for the write, for the file's time in one sync of three, and for the flush. It wakes once more for the news of the commit,
and its loop twice. The leader's log thread wakes as often, and its loop polls. Only the flush and the write cannot be done without.

**The disk is the queue.** It serves one request at a time and was 77% busy, so a request that takes 45 us alone took 130.

| Writer | Requests a second | MB/s |
| --- | --- | --- |
| Nine logs: 5,800 syncs, of 3,600 entries | 5,800 | 57 |
| Their flushes, as merged by the kernel | 4,500 | |
| Their files' times, which this journal-less ext4 writes | 2,000 | 9 |
| Zeroing new log files, for the first 20 to 50 s | About 570 | About 38 |
| Ledgers' databases | 150 | 16 |
| Sealed parts and snapshots | 124 | 28 |

A sync writes 10 KB on average. Waiting for a core was a fifth of a commit, half of it on cores that had halted.

## What the slowest met

No one cause has more than a third of them.

| Cause | How we knew | Now |
| --- | --- | --- |
| A ledger syncs a sealed part, as requests of up to 4 MB | Spells of 10 to 23 ms in which a log waited 3 to 7 ms behind one. They held 20% of the slowest trades on a second machine, at half the rate. On the first, a thread that began during the trace did the same. With steps, a trace showed no such request | `Writeback` has large files written 64 KiB at a time |
| A snapshot sweeps 256 KiB before the turn applies, and under the lock that the log's thread needs | Pausing snapshots took 10 to 14% off the wait | It sweeps 16 KiB at a time, with the lock released, when the loop has nothing to do. It falls back to whole chunks if that does not keep its pace |
| A leader's loop is queued on its own core, behind a thread that began during the trace | 66 times, for 91 ms in all. One spell held 32% of the slowest | A worker's thread began with its first job, and inherited the loop's one core for up to 0.5 s. It now starts with the node. That it was this thread is by reading |
| Results wait for the sync that their receipts have just started | Order management made 1,805 entries and 1,269 syncs a second, for 600 entries of requests | Receipts wait for the next entry, for a sync's time and at most 0.4 ms. Not on Kafka |
| Order management's apply takes 7 ms more, while running | One spell, with 20% | Not found. The start of a snapshot and the first touch of a page are the suspects |
| The generator is late | Most of the slowest 2% in one trace | Not the cluster's |

Java's pauses were not among the sixteen largest parts. Nor did segment rolls, trims or deleted files show in the disk's trace.

## Each switch by itself

Percent of a trade's p50 / p99. One standard error is 2 / 4. A column is one fit, headed by the seconds that the host withheld in each of its runs of 45 or 50 s.

| | 3 | 82, 45 | 282, 3 | 397, 2 | Kept |
| --- | --- | --- | --- | --- | --- |
| Snapshots pause | -14 / -12 | | | | |
| Only their copying pauses | | | -10 / -9 | | |
| Only their syncs of segments pause | | | -2 / -1 | | |
| They copy in spare time | | | -4 / -5 | | Yes |
| Files are written back in steps | | -2 / -1 | | | Yes, on the traces' evidence |
| Receipts wait for their results | -4 / -4 | 0 / 0 | | | Yes |
| The bus syncs results only with the next trades | -3 / -4 | -4 / -5 | | | No, see below |
| Log threads are real-time | | | -6 / -2 | | No, see below |
| Zeroing pauses | -4 / -3 | | | | |
| A spare comes in after 1.4 syncs' time, not 2 | | -3 / -3 | | -2 / -3 | No. The one quiet run gave 0 / -2 |
| No message for a commit, unless the follower has readers | | -2 / 0 | | | No |
| The bus syncs `changes` with its next entry | -2 / -1 | | | | No |
| Requests join the commit of results | | +3 / -1 | | | No |
| Entries of requests are 2 syncs apart, or 4, not 3 | 0 / +2 | | +3 / -1 | | No |
| The leader's log thread shares its loop's core | -2 / 0 | | +4 / 0 | | No |
| All three of a group's do | +3 / +6 | | | | No |

A pause crowds the same work into the other slices, so those rows overstate the cost by up to a half. **Each gain that was kept is within two standard errors,** and the quiet run of the third column gave only -1 / -4 for spare time.
The last column's error is 4 / 6. It was meant to time the kept changes together, but a fault in the script left them all unswitched, and identical variants differed by up to 2%.

## Not taken

- **Results that ride with trades on the bus.** It saves a sixth of the syncs, and was the steadiest gain. But the trial simply let trades go before the bus had committed their results. To keep that rule, the bus's leader would have to check that its log has a trade's result,
  which needs a new field, and agreement with older nodes. Readers of results would also wait up to 1.5 ms longer.
- **Real-time log threads** need a privilege, and a thread that catches up on a long log would then shut others out of its core. They show what is left in scheduling: about 6% of the median.
- **Snapshots of changes less often.** Going back to every 5 s of applying would gain at most the 5% that spare time has not. It would add 2 s of applying to an average restart, and restarts are most of the tail when leaders are killed.
- **Zeroing log files before the load.** It would take 2.9 GB, and gain only in a venue's first minute.
- **[Overlapping the last commit](overlapping-commits.md)** is now the largest single thing left, at 6 to 11%. All of these together would leave the p99 above 7.7.

## Wrong guesses

- **That a snapshot's cost was its syncs of segments,** as [it once was](order-path.md#why-snapshots-cost-so-much). It is the copying and the packing.
- **That sealed parts do not matter.** [A script](record-of-requests.md) had found nothing, on a busy machine.
- **That a log thread would be quicker on a core that never halts.** The leader's core is busy applying just then.
