# After a step back in a quiet market, the next order could trade late (pulse-4)

Found by a model that tested the fix of [ground-2](bug-ground-2-first-order-cancelled-by-a-clock.md). Release 0.5.0 has it too.

**How it showed.** Matching's clocks were set back by a minute. 8 s later matching was paused for 5 s, and an order with 1 s to live traded.

**Cause.** `TimeWatch` corrected only an estimate of matching's time that was too early. One that was too late stayed until the next order's receipt, and lengthened that order's deadline. Since that fix, a jump ahead that was undone left one too.

**Fix.** It now corrects both. A notice cannot lower the estimate by itself, since it may have been delayed. So it says that the time is overestimated, and order management asks its usual question.
Asking after every notice would spend sequence numbers on a busy host with healthy clocks.

That left an order that is sent within about a second of the step, and then waits in the socket of matching's leader. The second fix of [heart-3](bug-heart-3-idle-broker-kept-an-old-time.md) counts that wait.

**Test.** `aStepBackInAQuietMarketLengthensNoLaterDeadline` in the simulator's `DeadlinesTest`.

**Cost.** Such a step takes one of matching's sequence numbers, or a few.
