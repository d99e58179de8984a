# Reading reports from two followers

## The problem

A commit needs only one follower, but a gateway's loop read its reports from one that it had picked at random. So whenever either follower was late, half of the answers waited, and for 40 ms before the loop
would move. An answer's way back took 8.7 ms for the slowest 1%, on a quiet host.

## Options

| Option | Why, or why not |
| --- | --- |
| The leader sends reports | It applies first, but sorting and eight sends for each entry would go onto a trade's path. Not built |
| Move sooner | A move costs a round trip and a list of 5,000 accounts, and most stalls are over by then. Not built |
| Two equal sources | A logon would wait until both knew its account, and so for the slower. Not built |
| **A first follower as before, and a second that only saves time** (b35cfd80) | Needs no new message, so it works with 0.4.0's nodes. Each follower now sends to every loop |

## Why it is safe

Each subscription has its own chain of IDs and checksums, and a new one starts at the checksum of what was last handed over. An excerpt is used only if it starts at or before that place.

The second follower may pass a logon's answer before it has heard of the account. So its excerpts are passed over from when an account is added until one excerpt after it has confirmed that: the one excerpt
may have been picked in part before. A planted bug guards this.

A follower whose state had gone wrong would now reach every loop until its digest stopped it, and not half of them. In return, two excerpts that end at one ID are compared, which one source never allowed.

## Figures

By the method of [the gateway's pace](gateway-pace.md#method). Both rows paid for the second subscription, and the first ignored its excerpts. Cells are the way back's p50 / p90 / p99 in ms.

| Loops, and seconds withheld | 2, 58 s | 2, 74 s | 3, 105 s | 3, 5 s | 4, 28 s |
| --- | --- | --- | --- | --- | --- |
| One follower | 4.3 / 9.9 / 19.0 | 3.3 / 7.0 / 11.9 | 2.6 / 9.1 / 18.6 | 1.4 / 4.4 / 9.7 | 1.1 / 3.5 / 10.9 |
| **The quicker of two** | 3.4 / 7.7 / 14.8 | 2.9 / 6.8 / 12.3 | 1.9 / 6.7 / 13.8 | 1.2 / 3.5 / 8.9 | 1.0 / 3.4 / 10.4 |

So it gains 0.1 to 0.8 ms at the median, and more the worse the host is. Most of the tail remains, and so lies in the gateways. Its own cost was not timed; by arithmetic it is 0.1 to 0.2 cores, and twice
the reports' bytes between machines.

The sorter's ration was halved to 25 us a send, since it has twice the readers, and the figures are with that. Reports that met the ration used to wait for the follower's next event, at worst its 5 ms tick. They now set a timer.

## Loops with no traders

An idle loop hears of the stream's progress every 20 ms, and took each gap for a stall, so it asked all members where the stream ends about 50 times a second. It now asks four times. Its sends fell
from about 190 a second to 25.

## The leader, where it is nearest

**Problem.** A follower hears of a commit one message after the leader, and its reports take another to reach a gateway in the leader's zone. That is two steps between zones in every answer.

We first made the leader every loop's second source. On one machine that lost. Cells are means of the middle tenth in ms, from one run each at 300,000/s over 40,000 connections, on a slow host.

| | Seconds withheld | Back through a gateway | Orders to matching | Trades to the bus |
| --- | --- | --- | --- | --- |
| Two followers | 12 | 3.55 | 0.20 | 0.19 |
| The leader and a follower | 18 | 3.54 | 0.32 | 0.38 |

The leader sorts before its turn's sends leave, and the way back is a queue in the gateway, which an earlier start does not shorten.

**Decision.** The leader is the second source only if its least round trip, of the latest 8 to 16 probes, is 0.5 ms shorter than every follower's. Scans for missed reports stay with the follower.
If that leader dies, the loop makes no new subscription for 1.2 to 2.4 s, for the reason of [W4](bug-w4-new-leader-clears-subscriptions.md).

With entries applied while they sync, an answer takes 6 steps between zones and not 8, with three replicas or five. Its cost to a leader in real zones was not timed.
