# The loop, the handshake and TLS

## Which TLS

TLS may cost at most 15% of the top rate, and 40,000 traders may reconnect at once, so both bytes and handshakes count.
We built both of Netty's providers: the JDK's in `22a7987` and BoringSSL in `c559f2e`.

`TransportBenchmark` runs two loops on loopback. These are medians of three alternating runs (ranges in brackets) on an
otherwise idle 32-core AMD EPYC virtual machine with Java 17. The first column is from the BoringSSL commit's runs.

| | No TLS | JDK | BoringSSL |
| --- | --- | --- | --- |
| One link, 64 KiB frames, MB/s | 2,874 (2,698-3,025) | 951 (772-965) | 1,612 (1,451-1,655) |
| CPU seconds a GB, both ends | 1.04 | 3.07 | 1.55 |
| Round trip of 48 bytes, p50 | 109 us | 147 us | 127 us |
| Opening 8,000 links, one loop at each end | 1.1 s | 24.4 s | 4.0 s |
| Heap for each end of a link | 1.5 KB | 7.8 KB | 3.4 KB |

BoringSSL stays. We expected bulk encryption to decide it, but the larger gap is in handshakes: at the JDK's pace a
gateway's reconnecting traders would outlast the 10 s handshake limit. BoringSSL's own memory is off the heap and was not
measured. It is a native library, but epoll had already tied us to Linux.

## Driving Netty by hand

Duty cycles must run after each batch of events, with one flush after them. Netty 4.2's `ManualIoEventLoop` lets our own
thread do that in a plain loop. In the same runs an idle loop with 8,000 links took 0.6 to 1.3% of a core, and idle ticks
were 5.1 ms apart (p99 5.2 ms).

A trip from the loop to a worker and back took 72 us at the median. It is probably nearly all the waking of two idle
virtual cores: one run on a busy machine gave 6 us. An order makes five such trips. Spinning before sleeping might save
most of that, for a busy core for each loop and worker. It was not built.

## Without channels

Links first used Netty's channels and its `SslHandler`. Since 7bb3be3 they use its socket and TLS engine directly, because
with [many connections](connections.md) each object of a channel was a cache miss. `TransportBenchmark`, on busy cores:

| | Channels (516fabb) | Direct (da84dd3) |
| --- | --- | --- |
| Heap for each end of a link, without and with TLS | 1,545 and 3,480 bytes | 449 and 1,799 |
| CPU seconds a GB on one link, without TLS, three runs | 0.97, 1.00, 1.21 | 1.54, 1.57, 1.43 |
| The same with TLS, one run | 1.58 | 1.51 |

Bulk without TLS became dearer. A send now takes at most 256 KiB where Netty gathered several buffers, which may be why. At
100 MB/s the difference is 5% of a core, so we left it.

## Sharing a port

`SO_REUSEPORT` is the usual way to give several loops one port. It would also let a second cluster, started by mistake on
the same ports, bind them and silently take half of the connections. So one loop accepts and deals the sockets out.

## Keys without a table

A key's secret is the HMAC of its name under the cluster's secret. A server needs no table of 400,000 keys and no
look-up during a handshake, and no data folder holds a key. The price is that every node can make every key, and that the
cluster's secret cannot be rotated gradually. Public-key credentials would remove both, at the cost of a signature check
for each login; they were not built.
