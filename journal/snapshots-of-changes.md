# Snapshots of what has changed

## The problem

With 10 million accounts and 20 million orders, order management's snapshot was 3.4 GB and took 23 to 52 s. A member rested for as long again, and waited for the other two.
So one had 708 MB of log to replay, a restart took 64 s, and a leader lost meanwhile stopped trading for up to 42 s. A rebuild copied 75 MB/s.

## Keeping the state instead

The other way to a short restart is state in shared memory, which outlives the process and is taken back to a commit by the undo log. We measured its parts with a small C program on 3.4 GB, twice, in processor time on a busy host, and did not build it.

| | Private memory, huge pages | Shared memory |
| --- | --- | --- |
| A dependent random read | 158, 168 ns | 306, 314 ns |
| First touch of all of it | 0.65, 0.63 s | 2.54, 2.51 s |
| Unmapping, which a killed leader's links wait for | 16, 17 ms | 109, 81 ms |
| Mapping it again and checking its parity | | 1.00, 0.93 s |

Linux gives shared memory no huge pages unless root asks (`shmem_enabled`), so every order would pay for a quicker restart. It would save the load and a second of replay, and only when the process alone has died. A reboot, a rebuild
and an upgrade would be as slow as before. It would also bring back the very memory that may have caused the crash, and the undo log would have to survive a kill in mid-write.

## What is written

| Option | Why, or why not |
| --- | --- |
| Changed pages of 4 KiB, in place | Hash tables and order pools are written at random, so [nearly every page changes](snapshots.md). A power cut would need a second copy of each |
| Changed lines, and a slice of the rest each time | No whole snapshot ever, but a constant cost, and the oldest file could vanish under a fetch |
| Changes merged into the first file in the background | A second path through the format. It would never look at the memory, so it would find no flipped bit |
| **Changed 64-byte lines, in a file each, and sometimes a whole snapshot** | `Shadow` already kept a bit for each line that was written during a copy. It now keeps it between copies too |

A snapshot is due after 1 s of applying if the last found under half of the state changed, and after 5 s as before otherwise. Changes need no turn and no rest.
A whole one follows when they add up to half its size, or to 100 files. It waits for its turn, and changes go on meanwhile, up to twice those limits. An operator's and a backup's are always whole.

- **One stream for every reader.** The files joined end to end are one valid file, and so is any start of it that ends with a section. The reader puts all sections' runs inside the last one's image.
  So backups, restores, the keeper and the machines did not change. A fetch is not disturbed by a section that is added meanwhile.
- **Crashes.** Each file is synced and then renamed. Sections are named for the first file's last checksum, so one rename retires them all.
- **Upgrades.** Until rules 7 start, snapshots are whole and uncompressed, as 0.6.0 reads them.
- **A missed write would be the worst bug,** since all members would write the same wrong file and drop their logs. So the writer checks each image of changes: the parity of the changed lines and that of the rest must add up to the
  array's, which is kept by the writes. The reader checks the whole.
- **What is weaker.** A bit that flips in a line which nothing writes is found at the next whole snapshot, so after minutes and not seconds. It cannot reach a file meanwhile. If its line is written first, it does reach that member's file,
  and every reader refuses the file as damaged. Answers are checked by a majority either way.

We first gave machines a `changes()` method beside `image()`. That ran through five classes. An image that can be narrowed just after it has begun needs none of them.

## What watching costs

Every write now asks whether its line has changed before. `OmsBenchmark` on the `steady` tape, with an image every 250,000 requests, four times as often as in a cluster. One process took turns with and without watching, twelve times each. These are medians of processor time on a busy host.

| The test | ns a request, watched; not | Median ratio |
| --- | --- | --- |
| A `BitSet` in `Shadow` | 1,132; 890 | 1.25 |
| **One unchecked load, from a field of the array** (`LineSet.covers`) | 1,011; 920 | 1.07 |

We had guessed 3 to 5% for the first, and landed it before measuring. It was four dependent loads and two bounds checks for each line. Arrays of up to 4 KiB are not watched at all.
Those 250,000 requests changed 19 MB of a state of 95.

## Compression

Real snapshots of a million accounts and two million orders, in chunks of 256 KiB, by one thread's processor time:

| | Order management, 348 MB | Pack; unpack, MB/s | Matching, 107 MB | Pack; unpack |
| --- | --- | --- | --- | --- |
| LZ4, native | 83.5 MB | 793; 3,900 | 63.8 MB | 334; 1,652 |
| LZ4, in Java | 85.5 | 228; 569 | 60.9 | 90; 312 |
| zstd, level -5 | 94.1 | 574; 1,220 | 61.8 | 261; 648 |
| **zstd, level -1** | 59.3 | 477; 1,308 | 48.9 | 197; 597 |
| zstd, level 1 | 49.9 | 424; 1,026 | 42.2 | 178; 479 |

The disk and the link are shared with the log, and unpacking can use many threads, so size won. zstd was already in the jar, and its library can be kept out of a full temporary folder, which LZ4's cannot.

## Loading and fetching

One thread reads and checks the chunks, and the common pool unpacks them. That thread then gathers runs in batches of 2 MiB, which the pool copies into place, where the page faults are.

A fetch has 8 MiB in flight, as it already had beside a standby. It still [comes from one member](bug-rebuild-restarted-by-each-leader.md).

## At size

One run of `kestrel drill large-state --scale 5`: 5 million funded accounts and 10 million resting orders, on 22 cores beside other work, with 65 core-seconds withheld. A time limit ended it during its last check, so it gave no verdict, and most of its figures were lost.
`verify` had passed its ledgers. With the leader killed 1 s into a follower's restart, the bus was silent for 2.1 s. 0.6.0 had stopped for 12 s with twice the accounts and as many orders, under another script.

One run of `--scale 10`, with 10 million accounts and 20 million orders, at 100,000 requests/s on a machine of its own. The host withheld 136 s in 369. The record of 36 million requests was right.

| | Took | Aim | Where the time went |
| --- | --- | --- | --- |
| A restarted follower has caught up | 7.5 s | 10 | 2.3 s reading 540 MiB |
| A wiped one is rebuilt, across a handover | 9.8 s | 15 | 2.0 s loading |
| Answers' p99 in the leader's snapshot | 13.1 ms, against 15.0 before | 1.5 times | It took 10.3 s |
| The leader dies 1 s into a follower's restart | **5.8 s, missed** | 5 | The election came after 5.2 s, since it waits for that follower to load and replay |
| Everything is killed and started | **16.9 s, missed** | 10 | About 6 s reading, all at once, and 8 more until the election, presumably a cold replay. One log thread stalled for 2.2 and 2.7 s in touching fresh memory |

Nothing has been tried against those misses. Growing an array also stalled all three members for 0.5 to 0.7 s once.

**Not measured:** the main job's p99 with and without this change alone.
Snapshots now come up to five times as often, and each syncs the streams' new segments. If that shows, raise `CHANGES_EVERY_NS`.

**Two runs at a tenth of the size say nothing about those aims.** They had four cores of a host whose load average was 100 to 290, and no optimising compiler. At 20,000 requests/s the record was right, a restart took 23 s, a rebuild 9 s and starting everything 29 s.
Of that last, about 4 s were Java's start, 6 reading the snapshots and 11 replaying, with loops that got a tenth of a core. At 50,000/s a follower never caught up, and the drill gave up. No change was made on that evidence.

**Read in the code, and not timed.** A member that serves a snapshot lists its folder for each piece of 256 KiB. A rebuild fetches the snapshot, loads it, fetches the output and only then takes the log, one after another.

**Likely next limits.** A rebuild also fetches up to 1 GiB of reports, from one peer, with a sync for each segment. No changes are saved while a whole snapshot is being copied, which by its pace takes 13 s for 3.4 GB.
