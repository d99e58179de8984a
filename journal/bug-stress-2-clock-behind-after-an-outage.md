# Orders traded late if matching's time went back, and in a new venue (stress-2, 1.1, 1.2)

A model that stressed the core found the first. An order with a deadline of 1 s waited out a 10 s outage of matching, and traded, because matching came back with its clock behind. One slow clock of the two that ran was enough.
The audit had shown the second long before: a venue's first orders had no deadline at matching. [That](deadlines.md#what-the-audit-showed) was only written down.

**Cause.** A deadline is fixed in matching's time when the order is forwarded, and only matching's time judged it. And order management dropped deadlines until a receipt had shown that matching could read them.

**Fix**, in rules 6. Order management's leader sends with each block how far the time of its deadlines has come: its own log's time, plus the offset that they were given. An order is late if either that or matching's own time is past its deadline.
When the offset falls, the former one is sent until every order that had it is acknowledged. `MatchingClocks` now takes the least possible offset when a receipt contradicts it, and in a quiet market it bounds the offset by the order's own sending.

A deadline is always forwarded, since a new group starts with the newest rules. Where an upgraded venue has yet to hear from a group, the order is refused as `halted`, as one with fees already was.

| Option | Why not |
| --- | --- |
| Always the latest receipt's time less our own | After an outage of order management the last receipt is old, and the next order would be cancelled, even hours later |
| Matching notices its own time going back | Misses a clock that is behind by less than the outage |
| Of two clocks, take the later | One fast clock would date trades and expire orders |
| Judge by order management's time alone | Moves the fault to an outage of that group |
| Date the block by the sender's time | A wrong clock there would date trades for good |

**Left.** No sender can speak for a block that already waits in matching's socket. If order management itself returns with its clocks behind, matching's time catches the orders that gateways held, but only until its first receipt has taught the new offset.

In 1.1, two of 11,647 orders were late by the venue's own time, by up to 263 ms. We suspected `GroupClock`, whose time can lag when a paused leader has forgotten its peers' readings. Two stagings in the simulator did not show that,
so we left it alone. A lag at matching is now covered, and an offset that a lag at order management has raised falls at the next receipt.

**Test.** In the simulator's `DeadlinesTest`, `ordersThatWaitOutAnOutageOfMatchingAreLateWhateverItsClocksSayThen` and `aVenuesFirstOrderKeepsItsDeadline`; two cases in order management's.
`wrongClocksNeitherRefuseATimelyOrderNorLetALateOneIn` had relied on the first order losing its deadline, and now lets another trader go first. The simulator's audit accepts a cancel for a deadline only if the entry's time or a time that was sent with the block is past it.

**Cost.** Six bytes in each block of orders and its log entry, and one byte in other blocks. A new leader of order management sends no orders until its first command has committed. It also caused [ground-2](bug-ground-2-first-order-cancelled-by-a-clock.md).
