# FIX times in two forms, and a logon that waited (lintel-1, lintel-2, lintel-3)

Found on real processes by a model that tested the first fix of [quoin-1](bug-quoin-1-2-fix-time-on-the-second.md), which caused the first two.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| lintel-1 | After a logon in milliseconds and one burst, orders in whole seconds were `expired` late in each second, with no end | They were taken literally, so each seemed to have waited | A time without a fraction always keeps its doubt |
| lintel-2 | After a logon in whole seconds, a pile in milliseconds traded up to 1 s late | The logon's reading lost its doubt, and was 850 ms short | Each reading is stored with its doubt |
| lintel-3 | A pile behind a logon that waited 2 s for order management traded up to 2.4 s late | The logon's reading was dated when it was answered | It is dated when the gateway read it |

**Tests.** In `WaitsTest`, `wholeSecondsDoNotKeepABurstGoing` and `aLogonInWholeSecondsMakesNoPileInMillisecondsYounger` fail on the first fix. `aPileBehindALogonThatWaited...` fails if `Waits.onRead` does nothing. The fix caused [mullion-1](bug-mullion-1-a-padded-answer-seemed-a-step-back.md), and leaves [mullion-3](bug-mullion-3-a-logon-that-waits-in-the-socket.md).

**Reruns.** The scripts of lintel-2 and lintel-3 had no fill later than 4,984 ms. That of lintel-1 had 0 of 479 orders expire when it ran alone.
Beside two other clusters on the same cores it had 7 of 388, all within 1.8 s of the burst. We take that for the doubt about whole seconds in a real backlog, but did not trace it.
