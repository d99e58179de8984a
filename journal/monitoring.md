# Metrics and tracing without a cost on an order's path

## Metrics

A loop's state has one owner and no locks, so a scraping thread may not read it. The usual way, library counters updated
in place, puts an atomic write on each order and cannot tell a stuck loop from an idle one. It was not built. Instead a
scrape asks each loop for a copy, and a loop that misses the deadline is the health check.

The copy is not free. Timed on the loop, on a shared machine at a load average near 100:

| Reading | Time |
| --- | --- |
| A gateway loop's first, which loads classes | 28 ms |
| A gateway loop's later ones | mostly 0.1 to 0.3 ms |
| A replica's later ones | 0.4 to 5 ms, mostly near 0.7 ms |

The first figure is a good part of an election timeout, so each process takes one reading as it starts. The replica's
figure was first blamed on a query to order management and on the state's digest. Both were removed, but matching and bus
nodes had been as slow without that query. The likelier cause is code that runs too seldom to be compiled. Readings are
reused for 50 ms, so that no caller can multiply the cost.

A gateway times one request in 16, picked by count. Timing one request a session at a time would have been simpler, but
then a stall that delays a thousand requests counts once. In 1,200,000 requests through a leader's death, the two gateways
counted exactly that many requests and answers, timed 75,001, and ended with no sample left over.

## Trace

An index from request to results would be written for every order and read almost never, so `trace` searches the streams
back from their ends instead. On a reports stream of about 350,000 messages it took 1.4 to 1.7 s, with the JVM's start.

The hard case is the common one: the ledger is down, so trades are held, but their results are trimmed after 5 s, and a
trade names only its result. Adding both request numbers to each trade would cost bytes on every fill. The trace counts
instead: an account's fill reports and its trades on the same terms come in the same order.
