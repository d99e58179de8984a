# Order management: answers, resends and speed

## How "accepted" survives failovers

A trader may be told "accepted" only once matching's majority has committed the order, and the answer must carry the
order's sequence. A resting order has no result to carry it, and the acknowledgement of an append dies with either leader.

| Option | Why not, or why |
| --- | --- |
| Answer from the publisher's acknowledgement | Not replicated: a new leader cannot tell which sequences the orders got. Not built |
| An "accepted" result on the bus for every order | The contract's results have none, and answers would stop with the bus. Not built |
| **A receipts stream** | Chosen |

Matching writes one receipt for each block: "the next n orders of this group have these sequences". It is a stream like
any other, so it survives matching's failover. It enters order management's log, and the requests that were sent wait in a
replicated queue (`SentRequests`), so the answer is the same on every replica. The price is one more commit before the
answer. That commit runs beside the bus's, so it is not on a trade's path.

Results and receipts travel separately. A block of results waits until the receipts cover it, so no fill precedes its
answer. The same queue names the request behind a cancel, which results give only as a sequence.

## The resend window

Each account keeps a 64-bit hash and the answer of its latest 64 requests: 1 KiB, or 410 MB for 400,000 accounts. A window
that covered everything in flight would need thousands of entries for the busiest accounts. It need not: a login gives the
last number used, and every answer is also a numbered report. Only this size was built.

Transfers have one key for a whole call of up to 10,000 movements, so a million deposits cost 100 keys and none ever has
to be forgotten.

## Speed

One thread takes every request, receipt and result, so 3 million orders a second leaves it 333 ns an order.

`oms/bench 20000000 6000000` replays a recorded log: 40,000 accounts and 600 instruments skewed by Zipf's law, a million
holdings, 20 million open orders, 0.55 results a request. The three designs ran at the same time, twice, on a 32-core AMD
EPYC **at a load average of 90**. Read the ratios: the rates on a quiet machine were not measured here.
Varints were still read and written a byte at a time.

| Design | Commit | ns in submit, receipt, results (first run) | Million requests/s, two runs |
| --- | --- | --- | --- |
| Pages, each message applied as it is read | bbdeb7e without its three `lookahead` calls | 302, 111, 499 | 1.10, 0.87 |
| A hash entry and two links for each order, with lookahead | 5214ecb | 301, 84, 248 | 1.58, 1.31 |
| **Pages, with lookahead** | bbdeb7e | 227, 72, 196 | 2.02, 1.55 |

**Lookahead.** The first version (51deab4) applied messages one by one. A small C loop showed why it was slow: over 2 GB, a
load that depends on the one before takes 250 ns here, and independent loads 7.5 ns each. `Lookahead` reads, level by
level, what the next 128 messages will touch.

**Pages.** The profile's largest item was then adding to the order index, followed closely by unlinking orders from their
neighbours. An account's request numbers are consecutive, so `OrderPages` keeps ten to a cache line and indexes and links
only those lines. An order that is alone on its page costs about 140 bytes instead of 80.

A request allocates nothing. The benchmark shows 0.21 bytes, which is the one receipt of a batch of 500. Reports take 14
bytes a request while the books grow and 25 in steady trading.

## Wrong guesses

- I blamed the benchmark's matcher and generator for evicting cache lines. Moving them out (5214ecb) made no difference
  that showed through the noise.
- Reports could echo their requests for FIX, and a batch could be marked as a replay. The gateway needed neither, and both
  were removed.
- A dead gateway's sessions were first ended in one entry, which reads every order of their accounts. They are now ended
  50,000 accounts and orders at a time. Disconnects that a living gateway sends in one batch are still not spread out.

## What the tests catch

`OmsModelTest` compares every report, trade and balance with a plain model. It failed on each of eight bugs that were
planted by editing the source: no refund of a price improvement, results not waiting for receipts, a missed replace keeping
its funds, a late answer overwriting a newer window entry, a window one too wide, a broken page link, and writes to orders
and to holdings that bypass the snapshot.
