# Consumers over HTTP

## The problem

Only the Java client could commit a place in a stream. A risk or tax system in another language had to poll a ledger's database, or need Kafka and decode varints. The aim was every message once and in order through failovers,
on both buses, at the 90,000 results a second of the peak load.

## What was chosen

An API node runs the Java `StreamConsumer` for the caller. So following leaders, checking the chain, finding a place in Kafka's topics and fencing an old registration are still written once.

| Question | Chosen | Not chosen, by reasoning unless it has a figure |
| --- | --- | --- |
| Who remembers the place | The caller. `next` holds the stream, the registration, the ID and the checksum, which is all that the Java consumer keeps | A session on the server would be lost with its node, and would skip a page whose answer was lost. A bare ID would let a retired process move its successor's cursor ([names](consumer-names.md)) |
| Transport | Pages, by long polling | Server-sent events or WebSocket need their own flow control and reconnection in every language. A repeated GET needs neither |
| Readers | One is kept open for each name and stream, and reused if the call starts where the last page ended | One for each call would dial the bus, log a commit of nothing and have up to 4 MiB sent ahead, every time. Several for each name would let one key fill the heap |
| Whose key reaches the bus | The caller's | With the API's own, all consumers would have one share, and an intruder there could move every cursor |
| Kafka's credentials | The operator adds them | Bundling them would give a public host the cluster's rights at the brokers |
| Prices | Decimals, by the listing of the result's generation | Ticks would be the only numbers in the API that are not decimals. Today's listing is wrong after a restore that frees an instrument's number, since Kafka still has the old trades |
| Fees | Whole units | Nothing gives an asset's unit by generation, so a decimal could be wrong after such a restore |

Three things in the API's shares did not fit a consumer.

- Four calls at once are too few to wait on every group's stream. The share is now for each stream.
- A consumer that asks again at once gets pages of a few messages, passes 50 calls a second, and is told to wait a second. So a page is held until 20 ms after the last. The first message after a lull is not delayed.
  The ceiling is then 50 pages of 5,000, or 250,000 messages a second.
- A call's share was freed before its answer was written. With pages of 1.7 MB, one key could leave 430 MB unread on one address's connections. A consumer's is freed afterwards.

Kafka knows nothing of Kestrel's keys, so the API itself refuses the cluster's own names and revoked keys. It asks again after the wait, which can be longer than the 2 s that `revoke` waits out.
The price is that these consumers pause while `oms-1` has no leader.

## A wrong guess

The first `next` allowed 18 digits for the registration, taking it for a counter. On the built-in bus it has up to 19, so the API refused its own `next`. The test in memory used 7, and Kafka's first registration is 0, so only the real bus showed it.

## Figures

`bench-access` makes a backlog of trades, and one Java client parses, checks and commits each page in turn. The API starts cold.

| Machine | Trades | Read a second |
| --- | --- | --- |
| Four cores for everything, with a load average of 100 on the host, one replica a group | 500,000 | 50,000 |
| 32 quiet cores, the usual cluster, at 4860bb21 | 1,000,000 | 89,067 |

Each row is one run. The second is 1% short of the aim. A page then takes 56 ms, one step after another. By reading, a good part is the commit, which waits for `oms-1`'s copy, and that is looked at every 10 ms.
So pages of 10,000, or fewer commits, should be quicker. Neither has been timed.

A consumer beside the peak load has not been timed, nor one on Kafka.

## Left

The changes stream and a `publish` key's streams are not served. An API has no metrics for its consumers, though `status` shows their cursors.
