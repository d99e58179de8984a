# What the fixes of 0.6.0 cost

## Time

Each build ran in turn with 0.5.0 (db272a86), three times, on 32 cores, at 300,000 requests a second over 40,000 connections. Every answer was right. Times are in ms. "Withheld" is the core-seconds that the host gave to others.

`./kestrel bench --fault none --warm-up 5 --seconds 20`:

| Build | Trade, p50 | Trade, p99 | Withheld |
| --- | --- | --- | --- |
| 0.5.0 | 11.3, 6.3, 6.3 | 22.6, 11.6, 12.4 | 33, 6, 2 |
| f5aa798f, before the fix for S15 | 7.8, 6.2, 5.7 | 20.0, 11.5, 10.8 | 17, 2, 1 |
| 0.5.0 | 6.5, 6.2, 6.2 | 13.2, 12.2, 12.1 | 14, 2, 10 |
| 527b00a5, with it | 9.2, 7.5, 10.6 | 20.3, 14.2, 28.9 | 14, 2, 25 |
| 0.5.0 | 34.3, 20.9, 6.5 | 303, 94, 13.2 | 160, 99, 1 |
| c4f4b7c4, with the fixes for clocks too | 80.6, 9.2, 8.4 | 507, 53, 16.1 | 287, 45, 4 |
| 0.5.0 | 26.4, 7.7, 7.6 | 72, 21.7, 20.5 | 131, 46, 14 |
| 323d50e7, which also guards the state's memory | 25.5, 8.4, 8.4 | 75, 17.6, 15.6 | 92, 7, 2 |

`./kestrel bench --warm-up 3 --seconds 20`, which kills each leader. These ran with the middle pairs above, and what was withheld is for both:

| Build | Trade, p50 | Trade, p99 | Longest bus silence | Slowest answer |
| --- | --- | --- | --- | --- |
| 0.5.0 | 7.3, 6.6, 9.7 | 27, 17, 32 | 29, 19, 26 | 181, 72, 182 |
| 527b00a5 | 11.4, 9.0, 10.2 | 51, 31, 39 | 34, 42, 31 | 181, 180, 222 |

The fixes before S15 cost nothing that shows. [Waiting for a majority's digest](agreed-output.md) costs 1.3 to 1.9 ms at p50 in the quiet pairs, and 3 to 4 ms on a busier host. Peak throughput was not measured.

The guard of the state's memory was timed with its neighbouring fixes to replication (d28089dc against 015b417b), on a host too busy to show a cost. Matching alone took 2.9, 3.8 and 4.3 million requests a second before, and 4.6, 4.5 and 4.2 after.
With leaders killed, a trade's p50 was 26.9, 30.1 and 19.1 before, and 17.2, 11.4 and 93.0 after.

The fixes through heart-3, D4, J17 and admin-3 were timed on a host that withheld much processor time, which explains the results better than the code does. The cluster used 0.1 to 0.7 cores more.

| Code | A trade's p50, ms | p99, ms | Processor time withheld, s | The cluster's cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 15.4, 9.1, 10.5 | 40, 20, 38 | 105, 34, 40 | 15.5, 15.3, 15.4 |
| With those fixes | 16.9, 20.3, 9.2 | 36, 42, 20 | 68, 62, 3 | 15.6, 16.0, 16.1 |

Nearly the last code of the nodes (0957964e) was timed with the first command. All the fixes together cost 2.1 to 3.6 ms at p50, which is 30 to 60%, and up to 0.9 cores.

| Code | A trade's p50, ms | p99, ms | Processor time withheld, s | The cluster's cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 6.8, 7.8, 6.2 | 15.5, 29.9, 12.0 | 3, 31, 3 | 16.0, 15.4, 15.2 |
| 0957964e | 8.9, 10.2, 9.8 | 26.9, 26.2, 31.4 | 14, 11, 9 | 16.0, 15.9, 16.1 |

a766cac7, whose probes carry a clock, was timed on a host that withheld so much that the figures say little.

| Code | A trade's p50, ms | p99, ms | Processor time withheld, s | The cluster's cores |
| --- | --- | --- | --- | --- |
| 0.5.0 | 122, 23.8, 25.4 | 736, 52, 52 | 530, 176, 149 | 15.4, 15.2, 15.2 |
| a766cac7 | 122, 46.7, 31.8 | 617, 130, 79 | 433, 199, 133 | 15.4, 15.7, 16.0 |

A [switchover at peak load](bug-w3-switchover-at-peak-load.md) has become slower too.

## Availability

A model that wrote none of the fixes compared the manual with 0.5.0's promises.

| Fix | What now waits, or is refused |
| --- | --- |
| S15 | A group whose majority needs a member that replays or lags. A query takes one more round trip |
| M18 | A rebooted group, until most nodes of another run |
| D28, D27 | A restarted site, and a revocation, until the standby answers |
| backup-3 | New rules, until every gateway, ledger, feed and API has said that it knows them. 0.4.0 upgrades with a stop |
| Deadlines | An order in doubt expires early |
| D30, D22 | A `publish` key's stream while `oms-1` has no leader, and copying between ledgers while all order management is away |
| The API's history | Trades, candles and tickers, once an order-management group has had no leader for 10 s |
| D4 | A broker key beyond 140,000 requests a second, once its burst is spent |
| spine-3 | New orders of every order-management group, while one is short of room |
| vault-8 | A restore or a forced admission of order management, until the standby answers or is given up |
| cellar-1 | The statement of a day whose end was lost with the ledgers |
