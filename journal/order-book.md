# The order book

The aim was five times exchange-core 0.5.3 on one thread, at most 64 bytes an order, and no input that makes matching
slow. **The memory target is met. The speed target is not: we reach 3.6 times like for like, and 2.6 with our decoding and
encoding counted.** The first sections are about choosing the structure. [The second round](#the-second-round) kept it, and
[the third](#the-third-round) has the roofline and each trick's own gain.

## The first comparison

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

## The second round

The profile of `516fabb` was flat: decoding 20%, lookups 32%, matching 39%. A book of 1,000 orders was no quicker than one
of 100,000, so we measured the machine with small C loops before changing anything.

| Cost | ns |
| --- | --- |
| A mispredicted jump | 10 |
| A dependent read beyond the 1 MB cache | 150 to 290 |
| The same among many, in a bare loop | 10 |
| The same with 40 other instructions for each read | 24 |
| A store that misses, with ten other stores after it | 19 |

The machine was heavily shared, and one program's speed varied by a factor of two within minutes. So variants ran in one
process and took turns every 150,000 requests. Two copies of one variant differed by up to 5%. Each figure is the change in
time from the design before it; a blank was not measured.

| Change | 100,000 resting | 5 million | Burst workload | Kept |
| --- | --- | --- | --- | --- |
| Requests as plain numbers, varints without jumps, unchecked addresses, tables of piles that grow (`c41ec34`) | -15% | -17% | -16% | yes |
| Unlinking without jumps, deferred merges, results written at once | -5% | | +3% | yes |
| Lookups that list addresses and then read them in a bare loop, against `c41ec34`'s loops that also compute | -1% | -10% | -16% | yes |
| Batches of 256 instead of 128 | -1% | -8% | -2% | yes |
| `Shortcuts`: a table from price to leaf | +2% | -11% | -6% | from 262,144 orders |
| Reading five numbers of a request instead of six | -3% | | | yes |
| Not fetching lines that are only written | +12% | +10% | | no |
| A quarter as many piles | -1% | +2% | | no |
| Twice as many buckets as orders | 0% | -5% | | in large books |
| Leaves aligned to 128 bytes | +1% | -4% to +1% | | no |
| Fetching the parents and orders of leaves about to split | +4% | -1% | +9% | no |
| No index for `cancel_all` at all, to see its cost | -16% | -13% | | no |

`c41ec34` is the losing design for lookups, and `2043f46` replaced it. The other losers were small edits, and were not
committed.

The final runs alternated on an idle machine, with tapes from a seed that no tuning had used. Our results on every tape
equal `ReferenceMatcher`'s. Each cell has three runs, in millions of requests a second. The rows for `516fabb` shared the
machine with two other benchmarks.

| | 100,000 resting | 5 million resting |
| --- | --- | --- |
| exchange-core | 1.76, 2.36, 1.99 | 1.38, 1.49, 1.63 |
| `516fabb` | 3.05, 4.55, 4.40 | 3.05, 2.76, 2.42 |
| `47e794d` | 5.13, 6.14, 5.19 | 4.42, 3.94, 3.04 |
| `47e794d --bare`, which times what exchange-core's harness times | 7.22, 7.34, 5.72 | 5.35, 5.48, 5.39 |

More wrong guesses:

- We counted instructions and expected `c41ec34` to halve the time. It took off a sixth.
- A store that misses looked nearly free in C. In the matcher it is not, and fetching those lines too was worth a tenth.
- Removing the last unpredictable jumps from a cancel gained nothing that we could measure.
- Deciding a `fok` from totals alone, without reading each child node, made no measurable difference. It stayed because it
  is less code.

## What stands between this and five times

Five times is 100 ns a request for the small book and 134 ns for the large; bare, we take 139 and 186. With 1,000 resting
orders, where everything fits the core's cache, a request took 55 to 70 ns at the machine's best. The rest is memory: by our
count a request reads seven to nine lines outside that cache, and Java has no prefetch instruction, so the thread does
nothing else while they come. Three or four of those lines serve `cancel_all`, for which exchange-core keeps no index.

That is not a limit of the machine. One design that we did not build keeps new orders far from the best price out of the
tree until they have survived a while. We estimated a fifth off on exchange-core's tape, where most cancels aim at recent
orders, and a loss on the burst workload, where few orders are cancelled.

## The third round

All of this is from a 4-core AMD EPYC virtual machine on a busy host, where one program's speed varied by a factor of two
from minute to minute. **It made matching no quicker.** It removed what gained nothing, which paid for part of the
[full digest](checked-state.md#the-digest).

### Roofline

For each request of exchange-core's tape, with 100,000 resting orders and blocks of 256. Times are a profile's shares of
218 ns. Lines are those that a stage is first to touch in its batch, counted in the checked mode.

| Stage | ns | Lines | With 5 million resting | Burst workload | What bounds it |
| --- | --- | --- | --- | --- | --- |
| Decoding | 22 | | | | 185 instructions |
| Look-ahead: working out addresses | 47 | | | | 78 instructions for each level of a tree, and five or six passes |
| Look-ahead: waiting for lines | 41 | 7.4 | 7.6 | 9.5 | About 10 ns for each that misses the core's cache |
| Resting, cancelling and filling | 68 | 0.3 | 0.5 | 1.0 | Over 400 instructions to rest an order; 11 to 18 writes a request; jumps on its kind |
| Encoding results | 19 | | | | Six varints for 0.6 of the requests |
| Merges, growing the index, the receipt and the rest | 21 | 0.3 | 0.4 | 1.3 | |
| All | 218 | 8.0 | 8.5 | 11.8 | |

The eight lines are 2.2 of branches, 2.0 of orders, 1.6 of leaves, 1.0 of the index, 0.8 of piles and 0.3 of sides. If all
missed they would take 80 ns, and Java cannot compute while it waits for them. Five times exchange-core was 129 ns here.
**But memory is not the bound.** With a block's lines fetched beforehand, a request still took 212 ns, against 245 with the
caches emptied. With 20 million resting orders the wait is 27% of the time. The rest is some 900 instructions, by our
estimate, with no part over a tenth. Five times needs fewer structures for each order, or more threads.

### Each trick by itself

Variants ran in one process with a node's flags, taking turns every 50,000 or 100,000 requests, in 3 to 12 processes. Cells are
the change in time **without** the trick. Copies of one variant differed by up to 2%, and by 5% in the cells with a star.

| Trick | 100,000 resting | 5 million | Elsewhere | Kept |
| --- | --- | --- | --- | --- |
| Fetching the tops of piles | +8%* | | Burst +9%* | yes |
| Fetching a target's neighbours in its pile | 0%* | +7%* | | yes |
| Fetching the first leaves and makers of takers | +3% | +4% | Burst -1%* | yes |
| Following a bucket's chain one step, and trusting what was found | +1% | 0 to +4%* | Sparse prices +10% | yes |
| A table of small instruments' books | +6%* | | | yes |
| Searching a branch without jumps | +4% | +3% | | yes |
| Comparing two of a leaf's keys at a time (removed in `76df6c9`, and put back) | +1 to +3%, three times | 0% | Burst +1.5% | yes, narrowly |
| A key without a jump on the side | +1 to +2%, three times | | | yes, narrowly |
| `ReadAhead` | | | A sweep +50%, `cancel_all` +40% | yes |
| Fetching for `ClosedOrders` | 0%* | +2%* | A sweep +15%, `cancel_all` +10% | yes |
| Fetching before leaves merge | 0% | -1%* | `cancel_all` +14% | yes |
| Updating buckets, piles and the best price without jumps (`d15b845`) | -3% | 0%* | | removed |
| Fetching before a `fok`'s sums | | | `fok_short` -8% | removed |

| New, and lost | Change in time |
| --- | --- |
| Keeping the varints of a result's sequence and time from the last result | 0%, though it saves about 30 instructions a request |
| Giving up shortcuts for 15 batches after they miss (`70e3103`) | Sparse prices -10%, but burst +5% |
| Looking ahead while the block is being committed (`d6a4dd9`) | 14 to 23% less after the commit, which is 3 to 26 us a block, for 31 to 41% more work |
| Fewer and wider writes when a leaf or an order is made | 0 to -1% |
| A plain loop in `Prefetcher` | +2%, and -3% at sparse prices |

A node's flags, which forbid the compiler to drop branches never taken, cost about a tenth: 256 to 277 ns against 218 to 261, in
five pairs. Java 25 took 230 to 272 ns beside them.

We had believed that the compiler reloads every field after an access outside the heap. Its output shows that it does not. What
it spends is a check of each collaborator for null, and registers spilled around each rare call.

### Where it stands

At `6574d4f`, in turn, one process each, in millions of requests a second.

| `bench-book --tape`, codec included | 100,000 resting | 5 million |
| --- | --- | --- |
| exchange-core, Java 17 | 1.77, 1.32, 1.55 | 2.23, 1.85, 2.70 |
| exchange-core, Java 25 | 1.60, 1.59, 2.28 | 1.43, 1.69, 2.39 |
| Before this round (`f5af58e`), Java 17 | 5.03, 4.16, 4.11 | 5.53, 5.72, 3.95 |
| Now, Java 17 | 4.66, 3.52, 3.96 | 4.26, 3.35, 3.92 |
| Now, Java 25 | 4.19, 4.68, 3.95 | 3.53, 5.49, 5.37 |

Taking turns in one process, which resolves more, the new code takes 4 to 8% longer than the old. With a node's flags and
100,000 resting, it is within 2%.

The next table is the whole machine with a node's flags, and with its receipts and results checksummed and copied into real
stream buffers. Cells are the median 50,000 requests of a run. Three million a second has slack only in the small books.

| Flow | Java 17 | Java 25 |
| --- | --- | --- |
| exchange-core's tape, 100,000 resting | 4.6, 6.9, 4.1 | 5.1, 8.3, 4.3 |
| `hot`, 100,000 resting | 4.6, 7.6, 6.3 | |
| Burst workload, after 1.2 million requests | 2.9, 4.1, 2.9 | |
| The same with cold caches, in blocks of 100 | 2.7, 3.9, 3.3 | |
| The same in blocks of 600 | 3.5, 3.8, 2.4 | |
| `steady`, 20 million resting | 5.2, 3.2, 3.3 | 5.5, 4.4, 2.9 |
| `hot`, 20 million | 5.5, 3.1, 2.8 | |
| `sparse`, 20 million | 2.8, 3.5, 2.8 | 4.1, 3.7, 3.3 |

## Long requests

A sweep of 500,000 orders took 143 ms in one step, and the election timeout is 100 ms. Speed alone cannot fix that: ten
times the book would need 20 ns an order, and we take 180. So the machine pauses, and `Applier` resumes it each cycle.

| Work | How it resumes |
| --- | --- |
| A sweep | The item is left as the order that remains |
| A mass cancel, and sorting piles into rings | A cursor |
| Working out totals for a `fok` | From the start, finding the totals that it has already cached |
| Adding up a crowded price for market data | The same. The leader answers with an empty page, and is asked again |

In a real cluster, a `fok` with 2.5 million fills and a `cancel_all` of 2.5 million orders left every group in term 1. The
property tests pause after 1, 40, 300 and 4,096 orders, and require the same results and digests.

## Hard cases

`bench-book --case C --resting N --requests 600000`, one run each on the shared machine. A step is one turn of the loop.

| Case | 500,000 resting | 5 million |
| --- | --- | --- |
| `sparse`, `crowded` | 2.2 and 1.8 M requests/s | 2.7 and 3.8 M/s |
| `scattered` | 1.7 M/s, at 189 bytes an order | 1.7 M/s, at 186 bytes |
| `sweep` | 108 ms, worst step 1.4 ms | 879 ms, worst step 1.1 ms |
| `cancel_all` | 84 ms, worst step 1.0 ms | 1,183 ms, worst step 2.0 ms |
| `cancel_all_elsewhere` | 4.8 M/s | 6.9 M/s |
| `fok_short`, `fok_own` (a third of the requests are near misses) | 0.88 and 0.55 M/s | 0.48 and 0.26 M/s |

A near miss costs about 5 microseconds in the larger book, and is the slowest request that gives one result. The first one
works out the totals, and later ones reuse them.

### A `fok` that is blocked by its own account

The search for the blocking order walked the account's orders and the book by turns, and remembered its answer in one of
64 slots. Two instruments that shared a slot took 5 to 7 ms for each `fok` against a million bids. More slots would not
have mended it: one account can displace its own hint with a nearer order, cancel that, and ask again.

| Option | Outcome |
| --- | --- |
| A hint, or a lower bound on the price, for each owner | The same two requests defeat it |
| A pairing heap for each owner | Its first removal after a million inserts is one step that cannot pause |
| A second copy of the books' tree, with a side for each owner | Up to 190 bytes an order, and a table of owners |
| **One treap of (owner, price, age), filled only after 16 turns of the old search** | 72 bytes an indexed order, and every step is logarithmic |

Only the last was built. Its answers are exact, so it needs no place in snapshots or the digest, and its priorities can be
salted for each process. In the test, with 20,000 orders on each side and a pause after every 40 visited, a repeated `fok`
paused 384 times before and under 20 now. That test first passed without the fix, because its nearer order did not displace the hint.

### Thin branches

Working out the most memory that an order can take, for the capacities, showed that there was no such figure. Branches
were never merged, so cancels could leave a chain of them above each leaf. Keeping one order in 64 at scattered prices cost
566 bytes an order. Branches now merge as leaves do, and the same flow stays under 320.
