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

## Followers that take turns

We did not build this one; the following is arithmetic. A follower would stop applying, write its state and catch up, and
writes would need no check at all. At 1 GB/s it stops for at least a second with 20 million orders, and falls 300,000
orders behind at the exchange's rate. If it must lead in that second, failover takes the second too. The leader would never
take its own snapshot, so it would have to fetch 1 GB from a follower, or hand over leadership, before compacting its log.

## Where the memory lives

State began as pages of `long[]` (`d647ef2`). It moved outside the heap before we measured it, because the collector would
copy each new page, and every node's heap would have to be sized for its books. Each array is now one block from `realloc`.

- The price is that Java 17's compiler reloads object fields after each access outside the heap. Hot code therefore takes a
  record's address once (`Pool.view`, `Pool.edit`).
- Java 17 cannot call `madvise`, but glibc does so for large blocks under `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. With 5
  million orders, the worst block while the books grew was 0.6-2.0 ms with it and 13-26 ms without. The rate was 3.5 against
  2.6 M requests/s, though the second figure was taken beside other benchmarks.
