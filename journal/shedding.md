# Shedding in an overload

## The problem

At three times capacity a busy trader's cancel waited 8 to 15 s, a fifth of the capacity was served, and recovery took 10 s ([measured](overload.md)). An account's requests are decided in order,
so a cancel waits behind its own orders, and those were refused only at their deadlines. Without a deadline they were never refused.

## The decision

A gateway puts one item, "shed the next n bytes", before a run of one trader's requests. Order management then treats them much as it treats late ones. The rules are in [Overload](../docs/trading/overload.md).

| Option | Why not |
| --- | --- |
| The gateway answers by itself, as BitMEX's front does | The answer would have no number and no row, and a resend through another gateway could take effect (promise 7) |
| The design's item, "refuse n to m", with the gateway choosing which cancels join it | The gateway would have to know which orders are open. A mistake would refuse a live cancel. Order management knows, and needs the last 64 requests decoded for the resend window anyway |
| The requests inside the item | An item has one byte for its length, which some ten readers rely on, and a FIX request can nearly fill one alone |
| One report for a run, which gateways expand | Two reports would share a stream ID, which is all that a broker's cursor has. Gateways and ledgers do the same work for each request either way |

So the reports and the record have no new format. Earlier rules count the item as malformed and serve the requests, and the leader says in each confirmation whether it takes the item.

## Telling an overload

`Overload` wants a queue that has stood for a second. The design read that from the age of a gateway's oldest request. But a slow disk or a distant member makes requests old with no queue, and one trader's flood
queues behind its own rounds while the venue is idle. So the leader says how long it kept each batch waiting, and the gateway adds whether its window was full.

The pile after a failover is in the traders' sockets, where nobody can see whether it shrinks. So a stall excuses five times its length. **Wrong guess:** at first every stall did. On a host with a load average of 164,
stalls of 0.2 s never stopped, and nothing was shed in 6 s of a surge. Only a stall that begins the queue now counts.

`Lag` calls a trader heavy once it has had its equal turns for a second without catching up. That needs no estimate of the capacity or of a share.

## What the model showed

`SubmitterTest` has one loop, 135 traders by a power law, and a leader that serves 91,000 requests a second and refuses 16 times as fast. Three times that is offered.

| Version | Worst wait of requests due after 2 s | Seen |
| --- | --- | --- |
| The window shrinks only once shedding has begun | Not recorded | The full window was half a second of work. While it drained nobody had a turn, so a trader at 240 requests a second was shed |
| It shrinks once the queue has stood for 0.1 s, and a heavy trader must have had four turns | 253 ms | The light traders' wait in the first second fell from 570 ms to about 60. The window swung, since it grew on cheap bytes and then filled with dear ones |
| **Shed bytes count a sixteenth** | Under 250 ms | |

A shrunken window made the busiest wait 25 s where they had waited 22, if nothing could be shed. So it shrinks only under the seventh rules.

## The leader's queue

The leader let 1 MiB of requests into its log, and receipts and results waited behind them. On a slow host that was a quarter of a second for each of a trade's two passes, and the leader saw no queue of its own at all.
The limit is now what it applies in 10 ms and two commits. It was 4 ms at first, which [was too little](top-rate.md#on-a-cluster).

A gateway's batches are cut at 16 KiB, where they were at 64. The leader gives loops their turns a batch at a time, and a slow one confirmed each loop so seldom that it looked like a stall. That was by arithmetic.

## A run is no way round the turns

Runs take no ordinary turns. So whatever they could carry to matching without bound, such as reduces, mass cancels and repeated cancels, gets the small allowance of `IdleRequests`. An order's first cancel is exempt.

## Load that must not be refused

`load` and `bench` promise that their requests wait however long it takes, so that no speed is won by refusing. The first version forgot that, and two runs at 1 million a second failed on a refusal.
A logon can now ask never to be shed. Taking "no deadline" for that would have left WebSocket and binary traders, who have none by default, as they were.

## What a refusal costs

To serve four fifths of capacity at three times it, a refusal may cost 9% of an order. Run alone on a crowded machine, with 1,000 accounts of `steady` and 6% of the shed requests live cancels, in processor time:

| | A shed request, ns | A served request's first pass, in the same run | Ratio |
| --- | --- | --- | --- |
| Through the desk, like late ones | 309 to 319 | 498 to 529 | 0.62 |
| **`ShedRefusals`** | 131 to 176 | 308 to 461 | 0.41 |

An order's three passes take a little over twice its first, so a refusal is still about a sixth of an order. **By that arithmetic about 60% is served, and the aim of 80% is missed.**
What is left is decoding 22%, the templates 21%, looking for targets 18%, the live cancels 11% and the resend window 10%. The next step would have gateways mark the cancels of orders that they have shed,
so that nothing is decoded. That is half of it, and means trusting them with a cancel.

Against a request's three passes, with its results, a refusal later measured 130 ns to 550, and about 150 to 700 in a cluster. So it is nearer a fifth or a quarter, and half the capacity is served at best. A scan of the bytes
in place of decoding was reckoned to save only a quarter of that, since nearly half of all shed requests are among their run's last 64, and are hashed for the resend window. It was not built.

## On a cluster

`bench --fault none --workload steady --connections 1000` with a surge, on 32 cores that the generator shares. One run each, on hosts that withheld much time and held about 0.9 million a second. Every answer was right.

| | Withheld, s | Surge a second | Worst cancel, s | Served a second | Refused | Normal after, s |
| --- | --- | --- | --- | --- | --- | --- |
| Through the desk | 22 | 3.6 million | 9.1 | 77,000 | 2.7 million | 3.0 |
| The same | 42 | 3.6 million | 9.0 | 75,000 | 2.8 million | 3.0 |
| `ShedRefusals` | 52 | 2.2 million | 5.8 | 370,000 | 2.1 million | 0.8 |

In the first two, refusals alone filled the applying thread. The third's cancel had another cause, which the model had hidden because its line of shed traders was nearly always empty. A trader got one run of 16 KiB
for each round of that line, which is about 24,000 requests a second, and the heaviest sent twice that. With 300 more traders the model gave 6.0 s too. A backlog now keeps its place until it is gone, and the model gives under 0.5 s.

## Why real cancels still took seconds

The model said that this was mended, and a cluster said not. We suspected the generator, whose lag read 4 to 6 s. **That figure is false in a surge.** A request counts as written only once its thread has nothing
left to write, and some socket is then always full. In the same run no answer took over 2.1 s from when it was due.

A trial build printed, for each second, what every gateway loop served and shed and how long its lines were. That was 2.5 million/s for 7 s, with 35 s withheld: the worst cancel took 2.1 s, even late in the surge, and 476,000/s were served.

| Seen | Cause | Now |
| --- | --- | --- |
| One loop had 124 traders waiting to be shed and served nothing, while another had none and served 1.4 MB/s | The leader gave loops equal turns by the batch. The loop with the heaviest traders needs more than an eighth of the bytes. The model has one loop | Loops get equal amounts served, and shed bytes count a 64th (`GatewayTurns`) |
| The heaviest account was the last to catch up, and did so only as the surge ended | After each run it waited for an ordinary turn before it could be shed again. So it got 256 KiB for each round of turns, and a round takes 0.1 to 0.2 s | It is shed without waiting, and keeps its place for the turn |
| The applying thread was two thirds busy | [It waited for its loop](top-rate.md) | Stretches are queued |

The model did have the second, as a wait that swung between 140 and 300 ms and took over 5 s to get there, and its test allowed 500. It now gives 60 to 85.
A backlog that its next turn would take whole is not shed. Without that rule a trader who had slowed down stayed heavy for ever, since a round is longer than 50 ms.

**On a cluster the aims for cancels and for serving are still missed.** Each row is one surge of 7 s over 500,000/s, with every answer right. The hosts held about 0.8 to 1.1 million/s.

| | Withheld, s | Surge a second | The worst answer among those due in each second, s | Served a second | Normal after, s |
| --- | --- | --- | --- | --- | --- |
| Before | 35 | 2.5 million | 1.8, 1.5, 1.9, 2.1, 2.0, 1.9, 1.3 | 476,000 | 0.26 |
| With queued stretches | 1 | 2.5 million | 1.8, 1.7, 1.5, 1.7, 2.0, 1.9, 1.2 | 616,000 | 0.21 |
| **And the new turns** | 25 | 3 million | 2.4, 2.2, 2.1, 1.8, 1.3, 0.7, 0.35 | 234,000 | 0.09 |

The wait now falls through the surge, where it had stood. But the first second's pile takes five more to clear, since refusing is then nearly all that the thread does: up to 4.2 million a second, with a fifth of its time in gaps.
The ledgers took 5 cores for the record meanwhile. That run was before [a follower's queue was lengthened](top-rate.md#on-a-cluster).

## FIX, WebSocket and failovers

A model that tested real processes flooded a slowed group over FIX and WebSocket through four elections. All of 710,000 refusals were true. **But traders who sent 20 a second were shed too,** 3,651 times. `SubmitterTest` now shows both causes.

- While refusals filled the leader, all ordinary turns together had a 65th of the bytes, and the heavy took their part of those. So a light trader did fall behind. Each run now earns an eighth of its size for those who are not being shed.
  By itself that made the heaviest catch up 0.4 s later in the model, which is how the second row above came to light.
- A failover within an overload counted as time behind, since only a stall that began the whole queue was excused. Each trader now has that rule too (`Excuse`), and one that was being shed stays so across the stall.

That flood was not run again on real processes.

## The top rate

Results now wait behind fewer requests. At 1 million a second the two applies of a middle trade took 16.5 and 16.6 ms with the limit of 1 MiB, and 8.2 and 8.4 with a fixed 256 KiB. Those were different hosts.
In turn on one slower host, 0.6.0 and this both fell behind at that rate, with a trade's p50 / p99 at 267 / 1,595 and 91 / 1,713 ms, and 19 us an order each. **So no higher rate is shown, and an order costs what it did.**

The applying thread spent up to a quarter of its time yielding between stretches of 2 ms, while its loop delivered one and planned the next. Starting the next stretch before the delivery was [built later](top-rate.md).

At 900,000 a second, a trade's p50 / p99 was 69 / 238 ms with a window that shrank after 0.1 s and the new limit, and 23 / 62 with neither (one run each, 9 and 1 s withheld). The first run's commits and applies were
slower too, which neither change can cause, so this proves little. But equal turns put all of a passing queue on the busiest accounts, which are the p99. Shrinking only after half a second was tried, and failed three of the tests, among them the one in which a burst is not shed. So it stays at 0.1 s. [The later ladders](top-rate.md) found other causes.
