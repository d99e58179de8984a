# venue2-2: reading ahead filled a gateway's heap

Found by a model that tested the [fix for O3](bug-o3-frozen-trader-with-a-backlog.md), which caused it.

**How it showed.** Matching was paused, and 4,096 binary traders with cancel-on-disconnect each sent 3,000 orders. A gateway with 256 MiB ran out of memory within 10 s.

**Cause.** The fix borrowed the text ports' pool, which leaves 64 KiB of each holder uncounted. Those ports limit their sessions by the heap, and the binary port does not.

**Fix.** Every byte counts, and a trader is not read ahead when the pool is empty. O3's entry says how it is heard then.
Counting alone passed its unit test, and the real gateway still died: one tick lets the whole crowd read before any byte is counted. So room is now set aside for each read that is allowed.

**Test.** `HeldFramesTest`.
