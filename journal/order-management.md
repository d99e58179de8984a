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

Transfers have one key for a whole call of up to 10,000 movements, so a million deposits cost 100 keys.

## Speed

One thread takes every request, receipt and result, so 3 million orders a second leaves it 333 ns an order.

[The time to apply an order](applying-orders.md) has the later work, and the roofline.

### First designs

The first benchmark (`oms/bench` before 516fabb) replayed a recorded log: 40,000 accounts and 600 instruments skewed by
Zipf's law, a million holdings, 20 million open orders, 0.55 results a request. The three designs ran at the same time,
twice, on a 32-core AMD EPYC **at a load average of 90**. Read the ratios.

| Design | Commit | ns in submit, receipt, results (first run) | Million requests/s, two runs |
| --- | --- | --- | --- |
| Pages, each message applied as it is read | bbdeb7e without its three `lookahead` calls | 302, 111, 499 | 1.10, 0.87 |
| A hash entry and two links for each order, with lookahead | 5214ecb | 301, 84, 248 | 1.58, 1.31 |
| **Pages, with lookahead** | bbdeb7e | 227, 72, 196 | 2.02, 1.55 |

**Lookahead.** The first version (51deab4) applied messages one by one. A small C loop showed why it was slow: over 2 GB, a
load that depends on the one before takes 250 ns here, and independent loads 7.5 ns each. The lookahead reads, level by
level, what the next 128 messages will touch.

**Pages.** The profile's largest item was then adding to the order index, followed closely by unlinking orders from their
neighbours. An account's request numbers are consecutive, so `OrderPages` keeps ten to a cache line and indexes and links
only those lines.

### Aiming at 200 ns

In a cluster the thread was full near 900,000 orders a second. We aimed at 200 ns an order and **did not reach it**.

C loops showed what this machine charges. Beyond about 8 MB a dependent load takes 150 to 220 ns and an overlapped one 9 to
12. One store that misses in each 25 ns of work adds 45 ns, a load 160, and a prefetch instruction 1. Java 17 has no such
instruction, so misses overlap each other but never the work. A request touches about nine lines, which is up to 100 ns.

| Change | Commit | Why |
| --- | --- | --- |
| An order is 32 bytes, not 64. Its page knows its account and number, and fill totals are kept apart | 2529647 | Halves new memory, and shrinks snapshots |
| A receipt leaves the resend window alone: the answer is written beforehand, foreseeing the sequence | 2529647 | Receipts fell from 63 to 39 ns, with faster varints in the same step. With several groups on one matching group, or after a restore, it is corrected as before |
| An account keeps its newest page when it is empty | 2529647 | Most accounts have an order or two, and made and dropped a page for each |
| Requests go on in the bytes they came in, and what the lookahead finds is used | 2529647 | Nothing is encoded or hashed twice |
| Decoders without jumps or references, over a padded copy | fd02b4a | Reading through a `DirectBuffer` compiled to some 40 instructions a number |
| Addresses are listed, and then read in a bare loop (`Prefetcher`) | fd02b4a | The lookahead fell from 49% of the profile to 36%. A loop of 18 instructions a read keeps too few misses in flight |

`oms/bench WORKLOAD 0 2 30 300 3000`, 516fabb against e85000e, side by side, once, **at a load average of 60 on shared
cores**. Cells are ns a request in the median batch, because the means were mostly waits for a core. Only the newer one ran
with the trap limits that nodes now use.

| Batch | 30 | 300 | 3,000 | 300, with 20 million open |
| --- | --- | --- | --- | --- |
| Burst | 713 to 494 | 583 to 401 | 836 to 397 | |
| Steady | 719 to 517 | 817 to 316 | 864 to 518 | 623 to 547 |

The same code moved by a factor of two from one minute to the next, and its best was 264 ns. There is no figure from a quiet
machine. In a cluster on 20 cores of that busy machine, offered 2 million steady requests a second over 200 connections,
four runs carried 1.3 to 1.9 million. We did not establish which thread was full.

What is left is spread thin: a fifth is waiting for lines, and no other part is over a tenth. Putting cash on the account's
line would save about half a line a request; it was not built.

### Bytes

| Bytes a request | Batches in the log | Results in the log | `orders` | `reports` | `trades` |
| --- | --- | --- | --- | --- | --- |
| Burst | 10.8 | 4.5 | 9.8 | 19.1 | 2.0 |
| Steady | 10.4 | 7.2 | 9.4 | 20.7 | 0.7 |

These are after 6 million requests, and grow by a few bytes as numbers do. None was cut: all are varints already, and
deltas between messages would stop a reader from starting at any ID or picking one account's reports. A batch allocates
about 90 bytes for its receipt, and a request nothing.

Times and trade IDs cost what the same rule implies: each message has its whole time, six bytes. With them a steady request
gives 10.6 bytes of results, 30.9 of reports and 1.2 of trades, and a batch allocates about 420 (`oms/bench steady 0 1 300`).
So the same `report_retention_bytes` lasts two thirds as long. `accepted` takes its time from the receipt and not from the
entry that applies it, which would have dated an order after its own fills.

## Long entries

A block of results is at most 128 KiB however large the sweep, so it takes a few milliseconds. Two small entries could
still hold the loop: receipts after an outage, which may answer 16 million requests, and a batch of disconnects, each of
which reads up to 5,000 orders. Both now pause between slices (0b5b70c). In a real cluster, a sweep of 2 million orders and
a mass cancel of 2 million more caused no election (one run).

## Wrong guesses

- I blamed the benchmark's matcher and generator for evicting cache lines. Moving them out (5214ecb) made no difference
  that showed through the noise.
- Reports could echo their requests for FIX, and a batch could be marked as a replay. The gateway needed neither, and both
  were removed.
- A dead gateway's sessions were first ended in one entry, which reads every order of their accounts. They are now ended
  50,000 accounts and orders at a time.
- I expected G1's fence on each stored reference to be a large cost. The parallel collector was only 5% faster.
- I hoped that a store to a spare byte would serve as a prefetch. It stalls as soon as the stores behind it fill the queue.

## What the tests catch

`OmsModelTest` compares every report, trade and balance with a plain model. It failed on each of eight bugs that were
planted by editing the source: no refund of a price improvement, results not waiting for receipts, a missed replace keeping
its funds, a late answer overwriting a newer window entry, a window one too wide, a broken page link, and writes to orders
and to holdings that bypass the snapshot.
