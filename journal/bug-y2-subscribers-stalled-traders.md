# Subscribers made a gateway's traders wait 10 s

Found by a model that tested crowds.

**How it showed.** With 1,000 prompt subscribers of one busy book, WebSocket and FIX traders on that gateway waited 10 s. No gap was sent, and nothing
said that the gateway was behind.

**Cause.** The traders' loop wrote each update to every subscriber before it did anything else, and a delivery of changes made many updates.

**Fix.** Books are read and encoded on another thread. The traders' loop gives subscribers 0.1 ms a turn, and one write carries all that is new for one of them.
Late data is conflated, or ends in a gap after 10 s. `market_lag_seconds` and its alert show it. A gateway stays ready, because its traders are served;
a [feed](feeds.md) does not.

**Test.** `DistributorTest` holds a crowd of 1,000 to one slice a turn. On a cluster, the traders' p99 beside that crowd was 8.3 to 9.2 ms, and 8.5 to 10.0 without it.

**Cost.** One more thread in each gateway.
