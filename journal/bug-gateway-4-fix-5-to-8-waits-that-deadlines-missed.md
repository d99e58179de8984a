# Waits in a gateway lengthened deadlines (gateway-4, fix-5 to fix-8)

Found by two models that tested the gateway and FIX.

| Bug | How it showed | Cause |
| --- | --- | --- |
| gateway-4 | After a logon that waited 3 s for its key's check, an order traded 2.2 s late | The logon's reading was paired with the time of the answer |
| fix-5 | With a deadline of 100 ms and a pause of 700, orders traded | `Engine` counted only standstills of over a second |
| fix-6 | An order behind a sequence gap traded after 9 s | Nothing knew of the library's queue |
| fix-7 | After a slow logon, an order traded 2 s late | The logon's wait was taken for the lag of the firm's clock |
| fix-8 | After a pause, fresh orders were `expired` | The pause stayed in a running total, which whole seconds never cleared |

By reading, and then in the simulator, `LogClock` had the same fault: a login that order management held for 800 ms lengthened the session's first deadlines by as much.

**Fix.** One rule: doubt shortens a deadline. Each message is stamped with the time when its socket was last seen empty (`Polls`), and the stamp follows it through the inbox, the key's check and the
library's queue. `TraderClock` takes a reading at its earliest arrival, and `LogClock` the early end of its interval. `Engine`'s running total, its threshold and its lag are gone.
The Java client sends a reading after the logon and each second while it trades, so that a doubtful or slow first one is soon replaced.

**What the rule alone got wrong.** A busy firm's socket may never be empty, although each order waits only milliseconds. After 5 s all its orders would expire, and the refusals would keep the socket full. We weighed these, and built the last:

| Option | Why not |
| --- | --- |
| Sample the kernel's count of received bytes | Exact for this socket, but misses the wait in the firm's own, which the old code did count |
| The least lag of SendingTime over the session | A logon that was stamped before it connected hides that much of a later pause, which is fix-7 again |
| **The first message since the socket was empty counts from then, and the others by how much later they were sent** (`Waits`) | Chosen. Whole seconds count against the firm |

**Left.** No receiver can bound the delay of a one-way reading. Deadlines in the venue's time do not need one.

**Wrong guess.** We tried to stage a logon's wait in a paused gateway in the simulator. That holds a paused host's packets on the wire, so it is a delay on the way.

**Test.** `PollsTest`, `TraderClockTest`, `WaitsTest`; two cases in `FixSessionTest`; and in the simulator's `DeadlinesTest`, a held login and a slow logon.
`SubmitterTest` expected the late end of the log's time, and now expects the early end, within the same 10 ms.

**Cost.** Orders may expire up to 10 ms early, and by the length of a pause if they came at its end. Each text message has a stamp in a queue, and a FIX order some arithmetic.
