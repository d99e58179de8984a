# A client with no key killed a gateway

Found by a model that tested real processes. A WebSocket client sent Pings and read nothing, and the gateway ran out of memory.

**Cause.** Netty answers each Ping by itself. Since 2548e1ba only a full inbox stopped the reading, and a Ping never reaches the inbox.
The kind is wider: anything that a codec or a timer keeps for a peer, outside the queues that Kestrel counts.

**Options.**

| Option | Verdict |
| --- | --- |
| Stop reading while output is unread, as before 2548e1ba | No. Heartbeats of a trader who reads slowly go unheard again, and each of 2,048 strangers could still take from the traders' pool |
| Send Pings through the inbox | No. A Pong would wait behind orders and for the logon, and libraries close on a late one |
| Answer while there is room, and else keep only the latest Ping | Taken. RFC 6455, 5.5.3, allows it |
| Bound the *input* of a peer with no key, ahead of all codecs | Taken too (`StrangerLimit`), since it needs no list of what codecs answer |

Pings, Pongs and empty fragments also count as waste, like heartbeats, and a paused trader is read for only 4 KiB more, whatever the bytes are.

## What bounds each port

Rows marked *new* had no bound, or a useless one. The others were checked by reading.

| Port | What a peer can make it hold | Bound | Beyond it |
| --- | --- | --- | --- |
| Every link | Connections | `Admissions`: 64 or 256 a key, and a quarter of all for strangers | `busy`, or the oldest stranger goes |
| | A frame before the key is proven | 512 bytes, for 10 s | Closed |
| | Log lines | One a second, and 4,096 waiting | Counted |
| TLS on links, FIX and WebSocket | Answers to key updates | BoringSSL keeps one, until it has been written (`key_update_pending` in its source) | Not answered |
| | Part of a record | One record | |
| Binary | Part of a frame | 16 KiB | Closed |
| | Requests | 4 KiB and one read a trader; 128 MiB a loop and group | Not read; closed |
| | Requests of traders who have left | Half of what is free of 32 MiB, for 10 s | Dropped |
| | Queries; resends; messages before the answer to the logon | 8; 131,072; 1,000 | Failed; closed; closed |
| | Unread reports; other answers | Its part of 64 MiB; 2 MiB more | Read again from the stream; closed |
| | Unread status | 1 MiB a link, at 1,000 answers a second for a key | Closed |
| | *New:* closed connections that timers still know | A few dozen bytes each, for 10 s. A heartbeat of 300 s had kept each whole connection for up to 150 s | |
| | *New:* closed sessions that waited for a group with no leader | 3 s. `Reading` had kept them for the whole outage | |
| FIX and WebSocket | Connections | `PortQuota` | `unavailable`, or the oldest stranger goes |
| | *New:* anything before the first message: TLS, HTTP requests and their refusals, control frames | 64 KiB read and 64 KiB unread, for 5 s | Closed |
| | *New:* input after the gateway's close | None reaches a codec | |
| | Part of a message | 4 KiB | Closed |
| | Messages that wait | 4 KiB and one read. *New:* what a closed socket still held counts in the pool of unread bytes | Not read; dropped |
| | Unread output | 64 KiB and a quarter of what is free of that pool; 8 MiB at most | Its messages wait |
| WebSocket | *New:* Pongs | As other output, and one Ping | Only the latest is answered |
| | Subscriptions | Its part of the sessions' pool | `failed` |
| FIX | Messages ahead of their turn | 16, one far ahead, and 16 resend requests | Dropped, to be resent; closed |
| | Unsaved messages and requests; resends; history | `SessionRoom`; 2; `SessionRoom` | Its messages wait; history is forgotten |
| Replicas | Part of a frame, outside the heap | 16 KiB for a read key, and else 4 MiB a link | Closed |
| | *New:* frames that wait for the key's time | 64 MiB a key, each frame counting 256 bytes more. Pausing alone let one read key leave 1.8 million: a read on each of 256 links | That link is closed |
| | Unanswered requests | 256 KiB a link, and one request | Its frames wait |
| | Unread output; subscriptions | 32 MiB a key; 64 a key | Its fullest link is closed; refused |
| Ledgers | Part of a frame | 1 KiB | Closed |
| | Calls | 16 a key, of 64 for each thread; 64 unvetted | Refused |
| | Unread output, outside the heap | 1 MiB a link, and one answer of up to 4,096 rows | Closed |
| Metrics and console | Connections, and so threads | 128, of one request each, for 20 s | The oldest goes |
| | *New:* input, and with it the JDK's answers to key updates | 64 KiB | Closed |

The loosest bounds are those a link: a read key with all of its 256 links can leave about 256 MiB unread at a gateway or ledger, outside the heap.

**Tests**, each seen to fail before its fix: `PingTest.aClientWithNoKeyThatFloodsIsClosed` and `aTraderWhoFloodsAndReadsNothingIsNotRead`,
`WebServerTest.dropsACallerWhoAsksForKeyUpdatesAndReadsNothing`, `WaitingFramesTest` and `PulseTest`.

**A wrong guess.** That a message in one-byte fragments would pin a read buffer for each. Netty's decoder copies each payload.
