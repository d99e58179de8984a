# Snapshots that do not pause

Twenty million resting orders are 1 GB. Copying that took a quarter of a second of the loop's time, before any disk write,
and a leader that is silent for so long is replaced. So the copy has to be made in pieces while the state changes.

## Three ways to keep the old values

In all three, a sweep copies the arrays between log entries. They differ in what a write does ahead of the sweep.

The test was `bench-book --snapshot --resting 5000000`: 260 MB of state, steady trading at full speed, and 64 KiB of
snapshot after every 256 requests. Medians of three on a 32-core EPYC virtual machine, with the designs side by side.

| A write saves | Image | Heap allocated | M requests/s meanwhile | Worst block | Restore |
| --- | --- | --- | --- | --- | --- |
| The old record, every time: an undo log (`5784809`) | 1,350 MB | 1,125 MB | 1.20 | 18 ms | 4.3 s |
| Its 2 KiB page, once: copy-on-write (`442f083`) | 258 MB | 269 MB | 1.48 | 33 ms | 0.13 s |
| **Its 64-byte line, once** (`1dfecf1`) | 269 MB | 85 MB | 1.50 | 9 ms | 0.38 s |

The worst blocks are probably collections of the default heap; we did not confirm that.

- **The undo log** needs no bitmap, but nothing bounds it. It grew faster than it was read, so the sweep could not end until
  trading did. In the property test it never ended, and the heap had 7 GB of byte arrays when we stopped it.
- **Pages** restore fastest. But orders are touched at random, so nearly every page is copied before the sweep reaches it,
  and the whole state passes through the heap. Larger pages would be copied sooner still.
- **Lines** trade as fast as pages and save a third as much. We chose them.

With lines and 20 million orders, the image was 1,050 MB. The longest copying step was 1.3 ms, the worst block 0.65 ms, and
trading ran at 1.8 M requests/s. Restoring from the page cache took 1.25 s (1.06-1.25).

So a snapshot does not pause matching, but at this pace it halves the top rate while it lasts. We had expected less.

## Followers that stand still in turn

The other design (7720bc8, taken back in dc60385) saves nothing on a write. A follower stops applying, writes its state and
catches up, while the others wait for their turn. A leader hands over first.

`./kestrel bench --connections 200 --rate 300000 --resting 20000000 --warm-up 22 --seconds 36`, one run each, on 22 cores
of a busy machine with one disk. These runs were cut short before their checks, and give the wait for an answer.

| ms | p50 | p99 | p99.9 | Worst | Leader changes for snapshots |
| --- | --- | --- | --- | --- | --- |
| Saving lines, as first built (a1b50e7; 34 s) | 9.8 | 26 | 71 | 81 | 0 |
| **Saving lines, old file freed in steps** (0b5b70c; two followers killed) | 7.1 | 15 | 24 | 61 | 0 |
| Standing still in turn | 7.7 | 603 | 863 | 1,036 | 2 |

The long waits come from the first second and a half. While the books were filling, the log grew too fast for a turn to be
awaited, and two members of order management stood still together. After that, waits were mostly 11 to 20 ms, with five
spikes of 63 to 70 ms, three of them as a turn began. A member stood still for 5 to 9 s, against 6 to 15 s of
copying while it applies, and for that long its group had one member fewer that could lead at once.

## What a real cluster showed

- **Replacing the old file was the worst pause.** Every spike of 74 to 81 ms but one came as a snapshot took its name. On
  this ext4 disk, mounted with `discard`, unlinking 384 MB held up another file's syncs for 27 ms, and cutting it down
  4 MB at a time for 2.2 ms. `Reclaimer` does the latter. We had suspected the writing, whose worst was 2.3 ms.
- **The first snapshot slowed a replica for half a second.** In `oms/bench`, a request then took 7 and 12 us, and the worst
  batch 33 and 59 ms. The likely cause is that the class which saves lines was loaded only then, so the JVM threw away all
  the code that writes state. It is now loaded at the start, and saves by a plain copy into memory touched beforehand
  (af4593b; landed together, so not separated). That gave 0.9 to 1.6 us and 3 to 13 ms in four runs on busy cores.
- **Members all began together**, although their thresholds are random. They now wait for each other (`Turns`), still
  applying as they copy.

With all three (e85000e, `--warm-up 24`, checked, two followers killed), the wait for a trade was 10 ms at p50, 29 at p99
and 60 at p99.9, with one or two snapshots of 0.8 to 1.4 GB running nearly all the time and no election.

## Restarts

Seconds from the start of a killed follower's process, with over 20 million resting orders and 300,000 requests a second
going on. The snapshot was in the page cache.

| | Snapshot read in | Votes and stores entries | Has applied them all |
| --- | --- | --- | --- |
| Order management | 0.5, 0.5 | 3.1 | 4.7, 10.9 |
| Matching | 2.0, 1.8 | 3.7 | 16.2, 10.3 |

So a node counts for its group within 5 s, but **may need 10 s or more before it could lead without delay**. It must replay
all that has come since its last snapshot began, which was over 10 million orders in the slow cases. Snapshots often enough
to halve that would keep this disk busy without a break. Writing only the lines that changed would not, and [came later](snapshots-of-changes.md).
Snapshots have since become [due by time](leadership.md#replay-by-time), and a leader no longer waits for such a node.

## Where the memory lives

State began as pages of `long[]` (`d647ef2`). It moved outside the heap before we measured it, because the collector would
copy each new page, and every node's heap would have to be sized for its books. Each array is now one block from `realloc`.

- The price is that nothing checks an address, so tests run in a [checked mode](checked-state.md). Hot code takes a record's
  address once (`Pool.view`, `Pool.edit`).
- Java 17 cannot call `madvise`, but glibc does so for large blocks under `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. With 5
  million orders, the worst block while the books grew was 0.6-2.0 ms with it and 13-26 ms without. The rate was 3.5 against
  2.6 M requests/s, though the second figure was taken beside other benchmarks.
