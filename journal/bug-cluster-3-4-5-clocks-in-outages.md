# Three holes in the fix of stress-2 (cluster-3, cluster-4, cluster-5)

Found by a model that tested the core, after [that fix](bug-stress-2-clock-behind-after-an-outage.md). We looked for one rule that closes all three, and found none: two are times that are too low, in different groups, and one is a bad measurement.
Their tests are in `ClocksInOutagesTest`.

## An expired order traded (cluster-3)

Matching was down for 15 s, and two members returned, one of them 25 s slow. A fresh buy traded with a sell that had expired 11 s before.

**Cause.** Of two clocks, `GroupClock` takes the one nearer to the log's last time, which stands still in an outage.

| Option | Why not, or why |
| --- | --- |
| Expire orders by the sender's time too | One jump of order management's clocks would cancel every group's resting orders. The trade would still have a false date |
| **The sender's time helps to choose between the members' clocks** | Chosen. It is the log's time, kept running. The result is still a member's clock, and no rules change |

It counts only if it is later than the log's, so a sender that has itself returned with a slow clock drags nothing back.

**Left.** If all of matching's running clocks are slow, expiries go by them, as do the trades' dates. If order management's time is ahead while matching has one fast clock and a member away, the fast clock can now win.
`anOrderHasExpiredAlthoughMatchingReturnsWithBothClocksSlow` shows the first as an expected failure.

Wall clocks cannot settle it: slow clocks at matching look just like fast ones at order management. Refusing orders while the two differ would let one wrong clock stop a venue of single replicas.

Nor can steady clocks. Take that test's run, and add 15 s to both groups' wall clocks and to the expiry. Now both groups were ahead, and matching returns with its clocks set right. The order has not expired, and must trade.
Every difference between two readings is the same in both runs, so a rule that cancels it in the first cancels it early in the second.

That settles the last option, which was therefore not built: to expire orders by the time of matching's last receipt, run on by order management's steady clocks. If the next receipt ends that time, the order trades a moment later all the same.
If it lasts, matching with right clocks cancels orders before their expiry, in reports that are dated before it.

## A late order traded after both groups were set back (cluster-4)

An order with a deadline of 1 s waited for matching. Both groups were set back by a minute, and it traded 9 s late.

**Cause.** The time that is sent with a block followed the log's latest entry, and so fell with it.

**Fix.** `DeadlineTimes`: once an order has been seen waiting, its time runs on by the steady clock until it is acknowledged. Every member keeps that.
We rejected noting the step in the state machine, which sees only the step less the quiet time before it.

**Left.** A leader that has started since before the step has no steady clock that spans it. **Cost.** Orders that are sent within two round trips after a step back may be cancelled.

## A fresh order was cancelled long after a pause (cluster-5)

Order management's clocks got 300 ms ahead, and it was paused for 8 s with a receipt on its way. The next order, 15 s later, was cancelled with 5 s to go.

**Cause.** A receipt that contradicts the offset sets it to the least possible value, which is too low by the receipt's whole delay. Only the next order's receipt mended that. An offset that rose had the same fault.

**Fix**, in rules 6. If the offset moves on a round trip of over 100 ms, and nothing else is on its way, order management sends matching a question at its next tick, within 250 ms, until one is answered quickly.
Each question allows 100 ms more, so they end over a slow link too. Going back to the greatest possible value would have lengthened deadlines by an outage of matching.

A first draft let the second of two delayed receipts count as quick, because the first had just moved the mark. We saw that by reading, and the test now delays two.
It also asked as part of applying the receipt, which kept a halt unconfirmed for another round trip.

**Cost.** A question takes one of matching's sequence numbers.

## What 0.7.0 did about cluster-3

The proof above that steady clocks cannot settle it was right, but it assumed that the two runs must get opposite answers with nobody asked. [Now](time-without-jumps.md) both cancel the order, and the second raises an alarm.
Matching returns from a crash with its own date, and after a reboot takes order management's. The test passes, and `DisputedDateTest` has the reboots.

**Left.** If every host of both groups reboots onto slow clocks, nothing shows how long the outage was. The order then expires when the clocks are set.

## Deadlines since rules 7

Neither group's date judges a deadline any more, so matching may return with any clocks: see [the tick](deadline-tick.md). That closes cluster-3 for deadlines even after a reboot of the whole venue, and what was left of cluster-4.
`DeadlineTimes` is deleted, and cluster-5's offset and questions are only replayed.
