# Less work on order management's one thread

[Partitions lost](partitions.md), and the applying thread is [the first to be full](peak-roofline.md). So we took work off it, with the same output and digests.
**That gained about 4% alone, and nothing that shows in a cluster.** Two million a second is still far off.

## Alone

A log of 2 million `steady` requests over 1,000 accounts, in entries of 900, was applied to seven fresh machines in turn. A cell is the sum of each entry's
quickest time, in ns a request, for three processes on an idle 32-core AMD EPYC. Each row includes those above it.

| Change | ns a request | Kept |
| --- | --- | --- |
| None | 360, 360, 363 | |
| Fetching new orders' records together, from a copy of the free list's start (9095ec08, reverted) | 361, 360, 363 | No |
| Finding an order's two assets, and the holding for its proceeds, only once | 350, 346, 359 | Yes |
| The rules' version in a plain field | 346, 347, 344 | Yes |
| Not fetching accounts' slots ahead | 344, 340, 349 | No |

The earlier 8a509d41 took 348, 340 and 356. So what came since had added about 4%, and that is what has been won back.

## Why a cluster takes twice as long

**Probably because the machine is full.** With six such processes running, a request took 370 to 480 ns on average. With thirty, which share nothing, it took 710 to 880.
We suspect that two virtual cores share a real one. The host withheld 18 s over that trial and the first row below.

These are from `bench --workload steady --connections 1000 --warm-up 2 --seconds 5` under a profiler, one run each. "After" has all four changes.

| Build | Offered, million/s | Answered | Applying threads: busy; queued | A trade's p50 / p99, ms | Withheld, s |
| --- | --- | --- | --- | --- | --- |
| 8a509d41 | 1.0 | All | 0.66 to 0.70; 0.09 to 0.12 | 26 / 69 | 18 at most |
| Before | 1.0 | All | 0.67 to 0.71; 0.09 to 0.13 | 34 / 166 | 1.7 |
| After | 1.0 | All | 0.65 to 0.75; 0.08 to 0.13 | 23 / 231 | 6.2 |
| After | 1.5 | 1.27 | 0.81 to 0.87; 0.03 to 0.05 | 663 / 4,440 | 1.8 |
| After, with a core kept for each applying thread | 1.5 | 1.33 | 0.87 to 0.88; 0.03 at most | 626 / 4,176 | 0.4 |
| After, with stretches of up to 8 ms in place of 2 | 1.5 | 1.33 | 0.89 to 0.92; 0.03 to 0.04 | 480 / 4,188 | 2.4 |

So an order costs about 0.7 us in a cluster, and its profile has the same shape as alone. Entering requests is 52% of it, receipts 9% and results 37%.

## Wrong guesses

- The thread does not wander: it changes cores about ten times a second. And at 1 million/s it does over nine tenths of the applying, so the state seldom goes back to the loop.
- There is little to move to another thread. Checksums and digests of whole entries are 1%, and writing reports 11 to 13%.
- On a crowded machine, profiles showed allocating halved by the copy of the free list. In a cluster `OpenOrders.add` took 11% without it and 13% with it.
  Past the limit that is 16 to 18%, perhaps because the pool grows while results lag. This was not looked into.

## The compiler's flags

Each entry's quickest time in eight rounds, summed. One process each, on another machine.

| Flags | ns a request |
| --- | --- |
| A node's trap limits | 292 |
| And `-XX:-ClipInlining`, since `RequestDesk.onRequest` uses up its budget and then calls even `Fields.getLong` | 300 |
| And `-XX:-OmitStackTraceInFastThrow`, which makes failed checks smaller | 289 |
| Java's usual trap limits, which [cost pauses](warm-up.md#traps) | 263 |
