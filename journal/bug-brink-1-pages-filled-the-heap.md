# brink-1: order management's pages fill the heap that `up` gives it

Found by a model that tested overload on 0.7.0.

**How it showed.** With 128 MiB, which `up` picks on a machine of 8 GiB, the leader died of `OutOfMemoryError` after 10 s at 80,000 requests a second. So did its successor, and `up` then failed. A large `ring_bytes` killed larger heaps.

**Cause.** Four things keep a stream's pages on the heap, and nothing compared any of them with it: each ring, as many spare pages, 64 pages that wait for the disk, and two pages for each reader that is behind.
A page is a little over 1 MiB, so G1 gives it two regions. Five streams could take 448 MiB before the first slow reader.

**Fix.** `PageMemory` divides half of the heap among all four, and again whenever a stream appears. `ring_bytes` is now an upper limit. Readers' pages share one bound (`LoadedPages`), and a reader whose page has made room reads it again.
A replica whose heap cannot hold three pages for each stream, and six more, does not start, and names the figure. `up` writes at least that, and no command adds a group that would exceed it.

| Heap, with five streams | Pages in each ring | Waiting for the disk | Read back |
| --- | --- | --- | --- |
| 128 MiB | 2 | 4 | 5 |
| 1,024 MiB | 16, as before | 60 | 33 |

| Option that lost | Why |
| --- | --- |
| Pages outside the heap | A small machine would run out of memory all the same, and each page would need freeing by hand while workers use it |
| Refuse every file whose rings do not fit | That is every file that `up` has written on a small machine, for the sake of a cache |

**Cost.** On a small heap more pages are written to disk before they are trimmed. With the default heap, order management's rings shrink only beyond five matching groups.

**Streams of `publish` keys** come and go, so no check at a start can count them. A bus allows 64, which could take 384 MiB. Their pages are now so small that all fit an eighth of the heap: 341 KiB with the default heap, so they have three times as many files.

**Runs.** With 128 MiB for every process, three replicas took 3.6 million requests at 80,000 a second. One replica took 40,000 a second while its ledger and feed, and then its bus, were frozen for 22 s. No process died, and `verify` passed after the second.
A stalled disk was tried only in the simulator, and no process at 64 MiB.

**Tests.** `PageMemoryTest` and `LayoutTest.everyHeapHoldsItsNodesStreamsAndASmallerOneIsRefused`.
