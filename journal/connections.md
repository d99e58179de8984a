# What 40,000 connections cost

## The problem

At 300,000 requests/s a trade's p99 was 60 to 160 ms over 40,000 connections and 20 to 40 over 200. Gateways used 9 cores,
the generator 8, and the generator's own lag was 13 to 25 ms at p99. Figures are from 32-core AMD EPYC virtual machines
whose hosts had other tenants, with everything on loopback.

## The floor

A C program that only sends and receives 20 bytes, at 40,000 messages/s, shows what no Java can remove:

| us a message | 50 sockets | 5,000 sockets |
| --- | --- | --- |
| A request's `send` | 9.0 | 11.9 |
| An answer's `send`, which includes the acknowledgement that it draws | 8.5 | 14.5 |
| `epoll_wait` and `recv` | 2.7 to 3.9 | 2.9 to 3.2 |

An order has one request and about 1.4 reports, so 300,000 a second cost 11 to 12 cores in the kernel. The profile is
flat: TCP itself, and the first touch of each cold socket. Four guesses made a send no cheaper to speak of:
Reno or CUBIC for BBR, both ends on one core, ten times larger batches, and spinning. The entry into the
kernel is about 1% of the samples, so we did not build io_uring, whose main gain is to save it.

The cores cannot be saved, then. What can be done is to keep them off an order's path.

## What was kept

| Change | Evidence |
| --- | --- |
| [Reports picked by followers](reports.md) | See there |
| Netty's socket and TLS engine without its channels (7bb3be3), and one timer a millisecond for all heartbeats (a2b6dda) | Compiled Java fell from 36% of a gateway loop's samples to 18%. Landed together with the fan-out, so not separated |
| A lane reads 16 sockets between sends; its process collects once before the clock starts, and has huge pages (a2b6dda) | At 150,000/s a lane fell from 73% busy to 61%, and its page faults from 130 a second to none |
| A gateway's young space is small, and survivors are moved once | With 128 MB the first collection after the logons came during trading, and took 18 to 28 ms. With 32 MB it took 5 to 16 ms and later ones 3; it is now 16 MB |
| A busy paced loop spins (3825910) | Below |

## Sleep or spin

`bench --warm-up 12 --seconds 6 --fault none --threads 9` at 308d1b8, with two loops a gateway and spinning patched in, in
turn, two runs each. That commit is the design that sleeps.

| Between polls | Trade p50, ms | Trade p99 | Generator's lag p99 | Cores |
| --- | --- | --- | --- | --- |
| All sleep | 7.7, 7.1 | 51, 43 | 28, 24 | 18.9, 18.2 |
| **Gateways and lanes spin** | 7.6, 7.4 | 16.5, 13.1 | 0.5, 0.3 | 23.0, 23.1 |
| Replicas spin too | 8.5, 7.4 | 15.4, 21.7 | 0.5, 0.6 | 25.3, 25.7 |

The median does not move, and the tail does. We did not find out why a sleeping lane is sometimes 100 ms late. With twelve
sleeping lanes on another machine its lag was 3 to 5 ms at p99, so part of it may be that nine have little time to spare.
Three of the four spinning runs still had one wait of 45 to 90 ms for a trade.

Gateways have since stopped spinning; see [their writes](gateway-writes.md).

## Hold reports to send fewer

Most cancels and takers get an execution about 2 ms after their answer, so holding a trader's reports should save a send.
2d25d8c holds them for 3 ms. The same change, patched into 19b2dd7, one run each:

| Hold | Gateways' cores | Answered p50 less result on the bus p50, ms |
| --- | --- | --- |
| **None** | 7.1 | 5.1 |
| 3 ms | 7.0 | 8.9 |
| 8 ms, with fewer loops and a slower pace | 5.9, against 6.5 and 6.8 for each of those alone | 11.8 |

It saves too little for what every answer pays. Reports that gather while a loop is busy still leave together.

## A lost gateway

Heartbeats found a silent gateway after 3 to 3.5 s, and a dead next choice took 2 s more. Faster heartbeats would cost a
send for each connection and beat, so only a trader with unanswered requests probes. Connecting now gives up after 750 ms,
and a gateway's traders spread over all the others instead of doubling the next one. With 10,000 traders on a frozen
gateway, at 100,000/s, the worst wait was 1.4 s.

## A gateway that only seemed lost

An answer once waited 7.1 s when matching's leader was killed during a refill, 5 s after another member's restart. That
run's logs are gone. We guessed that the restarted member needed the leader's snapshot, but matching's log grew by 3.2 MB a
second, so the 128 MiB that it keeps are 40 s, and no member fetched one in any run.

All but the last of these runs are of bef52c7's servers, at 300,000/s with TLS, after a bus outage of about 30 s. Each replica had a 4-core virtual machine,
and such machines vary by a factor of two. With 40,000 connections, four gateways shared theirs with the generator.

| Connections | Leader killed after the restart | Leading again after | Sessions lost in the refill | Longest wait for an answer |
| --- | --- | --- | --- | --- |
| 40 | 5, 7.5, 9.5 s | 1.6, 0.4, 0.1 s | None | 2.7, 0.8, 2.3 s |
| 40,000 | 7.5 s | 0.4 s | Nearly all on the two larger gateways | No end within 90 s |
| 40,000 | No matching node killed | | Nearly all on one of those. The other's were lost in the warm-up | Over 10 s; stopped |
| **40,000, with the new watchdog** | 7.5 s | 0.1 s | None | 1.7 s; later 4.7 s, with a slow disk under order management's leader |
| **The same, on e44d275** | 5 s | 0.6 s | None | 2.0 s |

A refill releases millions of reports within two seconds. A loop with thousands of sockets can then take over 0.9 s to come
round to one, and the client took that connection's silence for a lost gateway. Each new logon slowed the loop further. We did
not find out which end's loop was late first. Without TLS a mass reconnect takes 6 to 7 s (below), which fits the first report
but does not prove that it had this cause.

Now a frame on any of a loop's connections to a gateway shows that it lives. A longer limit would have slowed every real
loss, and counting only the time in which no socket was unread would cover only the client's end. The price is that one
dead connection among busy ones is left to the heartbeats, which take 3 to 3.5 s.

Two lesser causes remain. A restarted member listens only after about 5 s, once its JVM has started and its snapshot is
read, and until then a second loss leaves no majority. And new orders queued behind a refill for 1 to 3 s, until it was [paced](backlogs.md).

## 40,000 reconnects

`bench --rate 100000 --fault kill:gateway@2+0.2`, with that fault four times, kills every gateway and starts it again. Each
figure is one run on 22 cores.

| | Worst wait, s |
| --- | --- |
| At first | 6.2 and 12.2 |
| A connect's timeout looks at the socket first; reads get a third of a loop's time; accepts are not rationed | 7.2 |
| Lanes dial from their own loopback addresses (308d1b8) | 6.0 |

A lane that read only 16 sockets a turn timed out connections that had long been open, and dialled again. Once that was
mended, 46% of the samples were the kernel's search for a free port, which only a generator with one address suffers. Of
the last 6 s, the kills take 1 and the new processes' start about 1.5. The rest is 40,000 logons and 350,000 waiting
requests on code that is not yet compiled.

## Three million a second

One order-management group could not take this rate at the time, so the gateways were tried in front of three, without
followers: `bench --rate 3000000 --replicas 1 --oms-groups 3 --matching-groups 2 --gateways 4 --connections 200 --warm-up 6
--seconds 3 --fault none`, at da84dd3, once, on 20 cores. Four loops and six lanes carried it with every answer checked.
The machine was full, so the waits (51 ms at p50 and 132 at p99, with a lag of 43) say little about them. With `--hot` and 2,000
connections all requests were answered and the cluster verified, but the reference check was stopped after six minutes.

With 40,000 connections nearly every request is a send of its own, and a lane manages about 70,000 of those a second. Past
that, requests wait and share sends. Nine lanes therefore keep time up to about 400,000/s in these bursts, by arithmetic.
