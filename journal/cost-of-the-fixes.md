# What the fixes of 0.4.0 cost an order's path

935569b (0.3.0) and 0ca718b ran in turn on an idle 32-core AMD EPYC, with `./kestrel bench --warm-up 14 --seconds 20 --fault none`: 300,000 requests/s
over 40,000 connections, on the built-in bus. Every run is here, in ms.

| | 0.3.0 | With the fixes |
| --- | --- | --- |
| Trade, p50 | 10.7, 6.2, 6.0 | 6.1, 6.2, 6.2 |
| Trade, p99 | 25.6, 12.5, 12.9 | 11.2, 12.6, 14.8 |
| Answer, p99 | 27.4, 17.7, 17.0 | 15.1, 16.8, 23.9 |
| Core-seconds that the host withheld | 68, 3, 2 | 4, 2, 2 |

No cost shows above the noise. The changes were timed only together. On Kafka a trade takes two to three times as long: see [synced topics](kafka-synced-topics.md).

## With O8's exact count of holdings, and the leases of T2

The same method, with 5420e1f. Each order now also looks up the holding for its proceeds.

| | 0.3.0 | With the fixes |
| --- | --- | --- |
| Trade, p50 | 8.8, 5.8, 6.6 | 16.1, 7.1, 6.3 |
| Trade, p99 | 18.6, 10.5, 12.8 | 34.3, 14.4, 13.4 |
| Answer, p99 | 21.3, 13.1, 17.1 | 36.3, 18.0, 15.7 |
| Order management applies a request, in a median answer | 0.30, 0.14, 0.19 | 0.56, 0.22, 0.23 |
| Core-seconds that the host withheld | 44, 3, 8 | 127, 9, 2 |

The trade's p99 was worse in all three pairs. In the two quiet ones it was 0.6 and 3.9 ms worse, which three runs cannot tell from noise. The first pair is mostly the host.

## With every fix

The same method, with f8c14fb.

| | 0.3.0 | With the fixes |
| --- | --- | --- |
| Trade, p50 | 7.0, 6.4, 7.6 | 6.9, 7.0, 6.3 |
| Trade, p99 | 16.3, 13.7, 16.0 | 13.8, 13.8, 11.7 |
| Answer, p99 | 21.9, 23.7, 18.6 | 18.2, 17.5, 15.7 |
| Answer, p99.9 | 34.9, 47.4, 27.4 | 38.6, 25.4, 32.5 |
| Core-seconds used | 1,567, 1,447, 1,477 | 1,524, 1,533, 1,520 |
| Core-seconds that the host withheld | 9, 3, 19 | 9, 12, 10 |

A trade was slower in the second pair, and the answer's p99.9 in the other two. No cost shows above the noise.

## The fixes after 0.4.0

0.4.0 and 72c64f26 ran in turn on an otherwise idle 32-core AMD EPYC virtual machine, at 300,000 orders/s over 40,000 connections. Each turn was
`./kestrel bench --warm-up 10 --seconds 16`, which kills three leaders, and then the same for 15 s with `--fault none`. Each commit used its own generator, which differs only in how it reconnects.

| | 0.4.0 | With the fixes |
| --- | --- | --- |
| Processor seconds that the host withheld in the turn | 107, 1.4, 26 | 5.2, 6.4, 3.1 |
| A trade's p50, ms | 9.5, 6.0, 6.9 | 6.4, 6.1, 6.6 |
| A trade's p99 | 24.2, 14.7, 14.6 | 12.0, 12.8, 14.7 |
| An answer's p99 | 25.1, 27.4, 18.0 | 18.3, 17.0, 19.1 |
| The longest bus silence when leaders die | 33, 23, 37 | 32, 25, 26 |
| The cluster's cores | 13.8, 13.8, 14.4 | 14.5, 14.3, 14.8 |
| Of which the ledgers' | 1.2, 1.0, 1.3 | 1.2, 1.5, 1.5 |

The waits are no longer. They are no gain either, since the host withheld more from 0.4.0. The cluster used about half a core more in each pair, some of it in the ledgers. That cause has not been found.
