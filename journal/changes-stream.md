# The changes stream

Deposits, withdrawals and revocations lived only in order management's memory. So a ledger could not produce a balance, and
a restore brought back withdrawn money and a revoked key with exit code 0. Only the chosen design was built.

| Option | Why not, or why |
| --- | --- |
| New kinds of message in `trades-O` | One order for free, but every consumer written for 0.1.0 reads each message as a trade |
| Ledgers poll the audit trail | It holds three movements of a transfer, and has neither a fence nor a checksum |
| **A stream of its own, each message naming the last trade before it** | Chosen. The publisher, budget, trim and Kafka needed only its name |

A message has at most 255 bytes, and a key of 128 characters can have 384. Continuation messages would have made every
consumer reassemble text, so new keys are limited to 192 bytes instead, and each movement repeats its key. A transfer of one
movement costs about 100 bytes, with the line for people.

## Openings

An upgraded or restored group has balances that no message explains, so it states them. The last trade ID does not place an
opening: a maker's side is settled by its own group, but published by the taker's. So an opening names the last *result* that
it includes of each matching group. The first version took that from the results that had been settled. After a restore
that passes over lost results, the ledger then counted the undone trades and `verify` failed; it is now the stream's
position, whether settled or passed over.

A million balances are 19 MB in 500 slices. The machine pauses between slices as it does for a mass cancel, which gives one
consistent moment and needs no stored cursor. Trading on meanwhile would have needed a mark on every holding that an order
touches, on the hot path, for something that happens at an upgrade or a restore.

A restored state has no log entry, and so no time, and its streams are not yet positioned when it is loaded. It only notes
that an opening is due, and the entry with which every leader begins writes it.
