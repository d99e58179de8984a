# S11: a replay could fill the heap with output

Suspected by a model that read the cause of [S2](bug-s2-rebuild-out-of-heap.md), and confirmed in the simulator.

**How it showed.** A node whose disk took no writes replayed its whole log, and kept all of the output on the heap.

**Cause.** A page that leaves its ring waits for the disk in a queue without a bound. Live output is slowed by the log's syncs, but a replay only reads. The log can
hold four times `snapshot_every_bytes`, its output can be several times that, and after a power cut all members replay the same entries.

**Fix.** Nothing more is applied while 64 pages, and at least 1 MiB, wait to be written. That waits only for the node's own disk, so it closes no cycle between groups.

The limit was first 64 pages alone. With the simulator's pages of 512 bytes that is 32 KiB, and in 3 of 2,048 seeds a slow disk then kept replicas from drawing level.

**Test.** `ReplayTest.aReplayGoesNoFasterThanTheDiskTakesItsOutput`.

**Cost.** One comparison for each stretch of entries. A node whose disk cannot keep up with its output now lags, where it used to run out of heap.
