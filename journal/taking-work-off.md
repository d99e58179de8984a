# Taking work off the machine: ledgers, compilers and an idle venue

## The problem

Overlapping the order's steps pays only while cores are free. The cluster took 15.5 cores at 300,000 orders/s and 3.7 to 4.5 at 200/s, and the aims were 12 and 1.5.
This page is about what is not on the order's path. "Quiet" is an idle 32-core AMD EPYC virtual machine, with nothing withheld. "Crowded" is an Intel one with a load average of 40 to 90, where only processor time says anything.

## The ledgers

Three of them took 2.2 cores at 300,000/s on the quiet machine: sealing 0.69, posting 0.48, compilers 0.19, their clients' loops 0.19, daybooks 0.18, checking rows 0.17, and their own loops 0.14.

### Sealing in turns

| Option | Outcome |
| --- | --- |
| Cheaper sealing | The profile is flat: zstd 15%, rows into columns 17%, decoding 20%, the first pass 18%, fetching 7%. Scattering each row into columns as it is added, with a copy for columns without nulls, was 5 to 15% slower for one part of a million messages (e6becd5d). Reverted |
| One seals, and the others check every row against their spools | Not built. By that profile, decoding both the spool and the file costs two thirds of sealing |
| Two seal, and the third copies if their files are equal | Not built. It saves half as much, and needs two answers |
| One seals, and the others copy its files (13bac43b) | 0.92 cores became 0.32, and serving the files takes 0.01 (crowded, one run each). With two groups of each kind on the EPYC, 1.17 became 0.65. Reverted, for the reason below |
| **Each seals its own** | As in 0.6.0 |

We first took copying for weaker, since one flipped bit in the sealer's memory would now reach every copy. But no copy's rows were ever compared with another's of the same IDs: `verify` and the mending compare the files' own checksums and the
stream's checksum at the part's end. So such a flip was not found before either, and a reader got it from one ledger in three. It is now a third as likely, and cannot be put right from another ledger by hand.
What counts as a copy is as it was: a synced spool, or files that were synced and read back. A copied part must also end at the checksum of the ledger's own spool.

The turn is a hash of the part's first ID, so nobody is asked. A ledger seals for itself at once if the other is away or a whole part behind, and otherwise 5 s after the cut. Counting from the cut means that a backlog never waits twice.
With several groups and few threads, two ledgers can wait for each other until then. Parts of under 131,072 messages are not shared, so a quiet venue works as before.

Once, by script, three ledgers recorded 60,000 requests a second while one was frozen for 30 s and another then killed. All three ended with the same eight parts, byte for byte, and `verify` passed.

**It was then reverted.** The argument above counts how often a reader meets a wrong row, and leaves out what is lost. A spool is deleted once its part is sealed, and order management has trimmed the stream by then. So after one flip in the
sealer, no right copy of that row would exist anywhere, where before there were two. The record cannot be made again, and three copies are kept so that one host's fault costs nothing.

| A check by the copier | Cores saved, of 0.92 | Why not |
| --- | --- | --- |
| None | 0.6 | The above |
| A digest of the rows that the sealer has read | About 0.55 | It misses a flip in the columns, in zstd or in a page before its checksum, which is a third of the work |
| Every row of the file against its own spool | About 0.2, by the profile | That is 1.3% of the cluster's cores, for turns, a deadline and a second way to install a part |

### Posting

Of its time, 57% is SQLite's step and 17% is binding. [The alternatives](daybook.md#paying-for-it) were timed before, so it was left alone.

### Checking rows

A pass read 80,000 rows a second, and then rested nine times as long. It now reads at the average pace throughout, after its first 20 pieces. **That saves nothing in the long run**, but a burst of 0.27 cores is gone. We had reckoned the
average at 0.03 cores, and it is 0.12 to 0.2 on the crowded machine: a piece takes 12 ms, and there are two streams. Slower checking would find damage later, so the pace stays.

## The codec

It was 13% of the replicas' time at 200/s, and 7% of order management's at the peak. It decoded a message once more for each later version in it, and wrote all seven sections of every message's family.
It now reads each section once into parts, and makes the record at the end.

| Random values of the nine commonest kinds, ns | Write | Read |
| --- | --- | --- |
| Before | 494, 538 | 1,128, 1,196 |
| After | 258, 254 | 460, 430 |

Both gave the same bytes for about 25,000 random messages of nine types, at every version and for every prefix, and refused the same prefixes.
Generated code or method handles would be quicker still, but would slow every command's start, or need the many private records opened up.

## The compilers

We suspected that compiled code is thrown away, but Java's flight recorder showed at most one deoptimization in a replica in 12 s.

| Compilers' cores on the quiet machine, in the 12 s from second 8 | Replicas and gateways | Ledgers |
| --- | --- | --- |
| 300,000/s | 0.25 | 0.19 |
| 200/s, 1,000 accounts | 0.15 | 0.08 |
| 200/s, 200 accounts | 1.03 in all | |
| 300,000/s, two groups of each kind, from second 6 | 1.24 | 0.68 |

- **A venue of under 1,000 accounts gets no full warm-up,** by design. So a quarter of the "idle" figure was a first compilation, which ends within minutes.
- **With more groups, the cause is not found.** What compiles is ordinary code, such as `Inlet.take` and `RequestLookahead.run`. Every node had used up its 13 s, so we guessed that it needs longer. With 26 s, order management's
  and matching's compilers took 1.06 cores against 0.95 (one run, 54 s withheld), so that was dropped. The practice has one group of each kind and a small book, and that is the next thing to try.
- **Ledgers are not warmed up.** A ledger's first part takes 1.5 s to seal, and later ones 0.7. No order waits for that.

Less inlining does not shrink the work much. One warm-up makes 1,600 compilations with 35,000 inlined calls, and no callee is over 5% of them. `InlineFrequencyCount=4000` and `InlineSmallCode=1000` took the optimizing compiler from 8.3 s
to 5.9 and 6.5, and `MaxInlineLevel=6` to 15.4 (crowded, one run each). They were not kept, since they also change the code that applies orders.

## The idle venue

At 200 requests a second its threads wake about 28,000 times a second, for some 80 us each with cold caches. So the cost is in messages. A second has about:

| Messages | How many | Why |
| --- | --- | --- |
| Entries, commits and acknowledgements | 7,100 | A request takes three or four entries in three groups, and heartbeats come every 7 ms |
| Excerpts of reports | 2,000 | Each of eight loops hears of progress from two followers every 5 ms. That is how it knows that its follower is alive |
| Probes of leaders, and their answers | 3,200 | Every link to a group asks ten times a second, those of unused FIX and WebSocket loops included |
| Members' fitness and reach | 1,000 | They travel with acknowledgements |

All but the first are how a failure is noticed, so fewer would cost failover time, and they were left. Only the ledgers were made quieter: their two loops tick every 25 ms, not 5, and an idle poster reads its cursor five times a second, not 20.

## Against the aims

**Both are missed, by the sums.** Without sealing in turns, these changes come to about 0.2 cores at 300,000/s, and less at 200/s, where a fully warmed venue took 2.55 before them. The whole cluster was not timed again on the quiet machine for this page.
Of the 15.9 cores at the peak, 7.0 are the gateways, mostly in the kernel. Leaders' polling is over half of the bus leader's time, and [less of it costs wait](idle-cores.md#what-was-tried).
