# A FIX message's wait is bounded by a TestRequest, not by its SendingTime

**Problem.** A FIX order has no deadline of its own, so the gateway must know how long it has waited, also in the firm's socket. `Waits` read that from SendingTime.
That needs the firm's clock to be steady and its times to have a known form, and each repair for one firm misjudged another:

| Repair | What it caused |
| --- | --- |
| [gateway-4](bug-gateway-4-fix-5-to-8-waits-that-deadlines-missed.md) | doors-13: piles traded up to 14.5 s after they were written |
| [doors-13](bug-doors-13-fix-pile-traded-late.md) | lobby-2 and -3: fresh orders expired |
| [quoin-1](bug-quoin-1-2-fix-time-on-the-second.md) | lintel-1 and -2, and [mullion-2](bug-mullion-2-4-fresh-fix-orders-seem-old.md) |
| [lintel-1 to -3](bug-lintel-1-2-3-fix-times-in-two-forms.md) | mullion-1, and it left [mullion-3](bug-mullion-3-a-logon-that-waits-in-the-socket.md) |

**Choice.** Use only what the gateway has seen by its own clock. A message is no older than the last moment at which its socket was empty, nor than the last TestRequest whose answer came before it.
After a pile of 8 KiB an empty socket proves nothing, so only answers count, and the gateway asks every 100 ms. That ends with an answer that has under 8 KiB between it and its question, or with 500 ms of silence.
Every stock engine answers a TestRequest, and the gateway already sent them to have its messages confirmed.

| Other option | Why not |
| --- | --- |
| A clock for each form of time | A time of `.000` cannot say which form it is in, and a Logon that waited still spoils the first reading |
| Date the Logon's reading by when its socket was last empty | If it came at the end of a pause, all later piles seem older by that pause |
| The kernel's count of received bytes | Misses the wait in the firm's own socket |

**Three things that the design had not.**

- A gateway that has stopped reading never sees the socket empty, so a message that came 10 s later counted from the stop. A model found that by reading. The gateway now also asks while messages have waited for 100 ms.
- The first question is asked in the middle of the pile, so its answer rarely ends anything. The next follows after 20 ms and not 100.
- In a first draft, messages that came in one read with the last answer counted from the empty socket. But they and the answer may all have waited for the window to reopen. They count from the question.

**Measured**, once each, on real processes. A firm wrote its Logon and 12,000 messages to a gateway that was paused for 2 s. With 5,000 ms to live, the last order was accepted 7,016 ms after the write by 0.6.0, and 4,851 ms after it now.

**Cost.** In a backlog an order can seem older than it is by 100 ms and the time that the firm takes to answer. Each question takes a sequence number, and so a save: at most 50 a second, and none for a firm that makes no pile.
A firm that makes a pile, answers no TestRequest and never pauses for 500 ms has its orders expire. At most 600 questions are open, and none can leave while order management cannot save.

**Left.** If a reopened window brings nothing for half a second, that counts as the network's delay, which FIX deadlines leave out.

**Tests.** `WaitsTest` runs a firm, two sockets with a window and a gateway, and checks each order against the time at which it was written, also over 200 seeded mixes of bursts, holds and pauses.
`FixSessionTest.ordersBehindAPileAreAsOldAsItUntilATestRequestIsAnswered` has the session ask and hear.
