# What an order costs over FIX and WebSocket

One gateway took 1.5 million requests a second in binary, 90,000 over WebSocket and 39,000 over FIX. With 3,000 FIX sessions an answer
took 117 to 266 ms at any load.

**Every figure here is from a machine that was overloaded by other work**, with 50 to 300 runnable threads on 32 cores, and is one run. The cluster
had one gateway and 8 cores. Bytes and counts are sound, processor time is good to about a half, and waits mean nothing. Top rates and waits
have not been measured since these changes. The load is quotes and cancels with 4% taking, and the profiles are async-profiler's.

## The roofline

Estimated, for one request and its 1.6 reports.

| | WebSocket | FIX |
| --- | --- | --- |
| Bytes in and out | 90, 300 | 130, 250 |
| Reading and writing them, at 2 to 3 ns a byte | 1 us | 1 us |
| The session, which is all of the binary protocol's cost | 1 us | 1 us |
| Tickets and messages, in the gateway | | 1 us |
| Bytes of order management's log | 17 | About 600: the ticket three times, the message, the checkpoints |
| **A few busy sessions** | **2 us** | **3 us** |
| A read and a send for each order, once sessions are too many to batch | 6 us more | 6 us more |

So four loops could take 2 million requests a second over WebSocket from a few sessions, and half a million from thousands. FIX meets another
bound first. 300,000 orders a second are 180 MB/s of log, and 1.5 million notes a second for order management's one thread.

## Saves

A link has 64 calls under way, and each save was a call and an entry of the log. An order causes two saves, and each session's TestRequest two more a
second. 3,000 sessions therefore queued for the window.

| Option | Verdict |
| --- | --- |
| A wider window | Moves the queue to the leader, which pays for each entry |
| Notes in the batches of requests | Would save the fourth commit too. A save must stay whole across batches, and a refused one must stop its requests |
| **All of a loop's waiting saves in one call** (cc673a4b) | Chosen. Each save is still judged alone, so no promise changes |

Only the last was built. While a call is unanswered the next waits half a round trip, and at most 1 ms. `StoreSaves` needs rules 5. A gateway knows of those
from the time in its leader's confirmations, and until then sends each save alone, as before.

A gateway of this release served 200 sessions at 1,500 requests a second while order management went from 0.4.0 to this release a node at a time.
No session was lost. The log took 3,296 entries a second before the rules started, and 759 after.

## WebSocket

48 sessions with 200 requests unanswered each.

| For a request | Before | After (4d0e0db4) |
| --- | --- | --- |
| Bytes allocated | 5,177 | 267 |
| The loops' time | 9.7 us | 4.0 us |
| The collector's time | 1.9 us | Under 0.1 us |
| Loops | 1 | Up to 4 |

The changes were measured together. These shares of the profiles say what each gains.

| Change | Of 9.7 us before | Of 4.0 us after | Of the bytes before |
| --- | --- | --- | --- |
| A report is written as its frame's bytes, and a turn's frames share one buffer and one way through Netty's codecs | 48% | 20% | 65% |
| One Jackson parser reads all of a loop's messages, and short strings are kept | 12% | 22%, so it gains little but bytes | 21% |
| Decimals of up to 18 digits are worked out in 64 bits | Not told apart | | 19%, half of it within the first row |

A parser of our own would be quicker, and a second reading of JSON to keep right. The shared one is used again only after it has taken exactly one whole object.
What is still allocated is the message's text, which waits in the inbox, Netty's frame, and the `Request`.

## FIX

We expected QuickFIX/J's messages to be most of the cost. They were a third, and the profile is flat. With 48 sessions a request took 51 us of the loops and 23,373 bytes.

| Share | What | Done |
| --- | --- | --- |
| 19% | Packing history, nearly all of it zlib | The quickest level. Pages of tickets are no larger for it |
| 15% | Building and sending reports as the library's `Message` | `Reply`, which a test holds to the library's text |
| 12% | The library's parsing and its check against the dictionary | Stays |
| 8% | Looking for a new ClOrdID in 40 pages and up to 256 loose tickets | One filter for each session |
| 7% | Reading SendingTime twice, with `DateTimeFormatter` | Once for each second |
| 4% each | Encoding saves; sending | Stay |

The filter first took a session's history from 296 to 336 kB, past its test's limit. Going back to the usual level of compression won nothing. Pages now keep their
request numbers as distances of a byte, where they had hashes of four.

These were measured together, on one `Conversation` with no sockets and a map for order management. It took orders and cancels in turn, with two saves for each.
The figures are the last five of eight runs of 40,000 requests, with both builds running at once. They sent the same number of bytes.

| For a request | Before | After |
| --- | --- | --- |
| The thread's time | 23.7, 24.2, 28.1, 19.6, 19.3 us | 11.7, 12.1, 11.8, 11.5, 14.3 us |
| Bytes allocated | 17,550 | 12,070 |

That is still four times the roofline, so FIX is far from five times its old rate.

### Codecs

`CodecTimes`, the last four of six runs of 200,000 messages, in the thread's processor time.

| | Reading an order | Bytes | Writing a report | Bytes |
| --- | --- | --- | --- | --- |
| QuickFIX/J 2.3.1 | 2.9 to 3.7 us | 4,672 | 1.5 to 2.5 us | 4,426 |
| **With `Timestamps`; `Reply`** | 1.7 to 3.0 us | 3,768 | 0.5 to 0.8 us | 984 |
| Philadelphia 2.0.0 | 0.26 us | 16 | 0.4 to 0.5 us | 16 |

Philadelphia reads about ten times as fast, but checks nothing against the dictionary, and the library's session layer takes only its own `Message`. Using it means
writing that layer and its Rejects again, for about an eighth of the cost. For writing it is no quicker than `Reply`, and its figure leaves out the length and the checksum, which
only its own connection adds. Artio's codecs were not measured.

### Not tried

- Reports that go ahead need no save at once. Saving them with the next order would halve the saves. But a session that ended meanwhile would depend for longer on
  the reports being kept.
- A message that follows from a report could be stored as that report's number, and a ticket only when it is made and when it is done. That is the way to the log's bound above.
- A gateway's warm-up has no FIX or WebSocket traders.
