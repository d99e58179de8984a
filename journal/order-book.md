# The order book

The aim was five times exchange-core 0.5.3 on one thread, at most 64 bytes an order, and no input that makes matching
slow. **The memory target is met. The speed target is not: we reach 2.2 times.**

## The comparison

Both engines played the same two tapes: 3 million requests over 600 instruments and 40,000 accounts, about half new
orders and 40% cancels. They ran alternately on an otherwise idle 32-core EPYC virtual machine with Java 17. Each figure
is the median of three runs, in millions of requests a second, with the range. Bytes are after the run.

| Design | 100,000 resting | Bytes an order | 5 million resting | Bytes an order |
| --- | --- | --- | --- | --- |
| exchange-core | 2.10 (1.90-2.22) | 225 | 1.60 (1.56-1.67) | 153 |
| Price levels with linked orders (`29526e5`) | 3.01 (2.86-3.10) | 88.7 | 2.72 (2.56-2.90) | 52.6 |
| **A B+ tree of orders** (`1dfecf1`) | 4.56 (4.23-5.22) | 61.0 | 3.54 (3.39-3.60) | 51.9 |

Our times include decoding each request, encoding each result, self-trade checks and the index for `cancel_all`.
exchange-core's include none of these. Our bytes are those in use, free records included, before rounding to huge pages.

## Levels or no levels

The usual book finds a price level by hash and keeps a linked list in it. With 100,000 orders on 1,200 sides, very many
orders have a level to themselves, so they pay for the level, its hash entry and its tree entry.

The winner has no levels. A leaf holds 13 orders in priority order, a crowded price spans many leaves, and an order knows
its leaf. Totals cached in the tree then answer a `fok` down to a single order, and a sweep can read ahead, which a linked
list does not allow. Its weak point is prices over 2^31 ticks apart, where each order needs its own leaf.

The loser had the same batch lookups, but less tuning, and it walks the book for a `fok`. Both give the same results.

## Steps on the way

These were taken on a heavily shared machine. Rows in percent come from alternating the variants every 100,000 requests
in one process, where two copies of one variant differed by up to 4%. The others are rough.

| Change | 100,000 resting | 5 million | Kept |
| --- | --- | --- | --- |
| First version (`cf4f674`) | 2.7 M/s | 1.8 M/s | |
| Take a record's address once; buckets of one cache line (`c6b544f`) | 4.0 M/s | 2.4 M/s | yes |
| Chained index, and owners sorted only when asked for (`b623300`), beside the row above under one load | 3.2 to 5.0 M/s | 1.6 to 2.5 M/s | yes |
| No lookups ahead of matching | 35% more time | 117% more | no |
| Batches of 48, or 256, instead of 128 | -1%, +3% | +7%, +3% | no |
| Merge a thin leaf only when it falls to 4 or 2 orders | -2% | -3% | yes |
| Read ahead before unlinking closed orders: removed | -5% | +1% | removed |
| Varints a word at a time | -4% to +2% | -5% to +6% | no |
| No bounds checks | 0% | -1% | no |

## Wrong guesses

- We expected about 90 ns a request and first measured 370. Counting only cache misses had hidden everything else.
- An exact index by (account, instrument), updated for every order, looked free because it needed only one entry an order.
  With the request index it took two fifths of the time.
- Varint decoding is a tenth of the profile, so we expected to win most of that back. We won nothing measurable.

## What stands between this and five times

Five times is 95 ns a request for the small book and 125 ns for the large; we take 220 and 280. About a third goes to
the batch lookups, which mostly wait for memory: a dependent read cost 150 ns there, and 10 ns when overlapped. The rest is
spread thinly over decoding, the tree, the indexes and encoding. Removing instructions did not help, and a mispredicted
jump cost 9 ns, so we suspect those. The machine has no performance counters, so that is not shown, and we do not claim
that a limit of the machine has been reached.

## Hard cases

`bench-book --case`, with 500,000 resting orders: medians of three, while five other benchmarks ran on the same machine.

| Case | Result |
| --- | --- |
| `sparse`, `crowded` | 3.5 and 3.7 M requests/s |
| `scattered` | 1.9 M/s, at 188 bytes an order |
| `sweep`, `cancel_all` of the whole book | 143 and 149 ms, in one step |
| `cancel_all_elsewhere` | 6.0 M/s |
| `fok_short`, `fok_own` (a third of the requests are near misses) | 0.67 and 0.60 M/s; the worst block took 22 and 80 ms |

The first near miss works out the totals, and later ones reuse them. An account with very many orders on a deep side
can still make a `fok` slow again by replacing the one order that blocks it.
