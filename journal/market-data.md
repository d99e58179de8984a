# Market data from books that have no levels

## The problem

Subscribers need price levels, but a book is a B+ tree of orders with no level totals, and a resting order gives no result.
So `results` cannot rebuild a book, and it names accounts too. A book may hold millions of orders, and a long step on a
leader's loop causes a failover.

## Options

Only the last was built. The others were rejected by reasoning, not measurement.

| Option | Against |
| --- | --- |
| Keep level totals in matching | Every order pays a lookup and memory, subscribed or not |
| Match the `orders` streams again in each gateway | They are trimmed at once, and each gateway would hold every order |
| Write snapshots into the stream | All replicas walk the book and store it, for each new reader |
| Changes in a stream for watched instruments; levels by paged query on the leader | The client must join pages from different moments |

Each page carries the stream ID that it reflects. `Book` drops changes beyond its loaded range, since a later page will
include them, and holds only those that arrive while one page is awaited. The gateway sends whole quantities, so a
WebSocket client needs no joining at all. A watch is a lease, so one `kestrel book` does not cost the venue for good.

[Feeds](feeds.md) has how it is sent to many subscribers.

## Cost to matching

All figures are from a shared 32-core machine at a load average of 80 to 170, so they are rough. The flow is `bench-book`'s
`steady`, with 100,000 resting orders. "Before" is the matching module of 34f8c14.

Separate runs of `bench-book --repeats 15 --requests 1000000 [--watched 600]` could not tell the builds apart: five medians
of "before" ran from 1.99 to 5.28 M requests/s, unwatched from 2.46 to 3.54, and watched from 1.30 to 2.61.
So all three were loaded into one JVM and took turns at 60 passes of 300,000 requests. Thread CPU time, in ns a request, for three such runs:

| | Lower quartile | Median |
| --- | --- | --- |
| Before | 218, 209, 210 | 235, 229, 229 |
| Nothing watched | 213, 219, 220 | 242, 238, 321 |
| All 600 watched | 242, 243, 239 | 264, 264, 267 |

By the lower quartiles, that is about 2% unwatched, which is within the noise, and 14% with everything watched. It leaves out
the node's work to checksum, store and send the stream, which was not measured. On a cluster, 205,000 requests gave 214,165 changes.

The slowest page of a book of 1,000,000 orders (`--case C --resting 1000000 --watched 1`, four passes) took 3 to 23 ms
when `sparse`, which is the worst of some 500 pages on a busy machine. When `crowded` at one price it took 21 to 97 ms. A page cannot end
inside a level, because a change does not say whether its order stands before or after the cut. So such a level is now
[added up over several queries](order-book.md#long-requests). With 5,000,000 orders at one price, the worst page of six
passes took 5 to 57 ms while some 60 other threads were competing for the 32 cores. It was not timed on a quiet machine.

## Checks

- `TickerTest` joins books at random lags and compares them with `ReferenceMatcher`. It fails if either boundary in `Book`,
  of ID or of price, is moved by one.
- By hand, a Node.js client followed 100 instruments for 205 s at 1,000 requests/s, which is longer than a watch lasts, while each of the three matching nodes in turn
  was killed as leader and restarted. It got 183,324 updates with no gap, and 24,172 trades, as many as the ledger held.
  The four books that were compared equalled those of `kestrel book`.
- A slip in an earlier run left two matching nodes down. Subscribers got `book_gap` after 10 s, as intended, but its detail
  listed the nodes' addresses. Those now go only to the log.
