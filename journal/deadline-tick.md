# Deadlines go by a tick that never loses time

## The problem

Up to 0.6.0 each group judged deadlines by its log's date, which copied the wall clocks, jumps included. Six classes then worked out afterwards what a jump had done:
`StepBack` and `StepsBack` moved waiting deadlines, `Transit` guessed how long a message had been on its way, `MatchingClocks` and `TimeWatch` kept the groups' dates compared, and `DeadlineTimes` ran a second time beside the first.
Each had a hole that a model found by testing: [quoin-3](bug-quoin-3-step-back-on-a-slow-link.md), [ground-2](bug-ground-2-first-order-cancelled-by-a-clock.md) and [cluster-3](bug-cluster-3-4-5-clocks-in-outages.md).

[A date that follows no jump](time-without-jumps.md) ends most of that, but not all. After a reboot the date is the clocks' guess, an operator can set it back, and it follows steps of about a second. A deadline needs a stopwatch.

## The decision

The tick has one invariant: **between two moments it advances by at least the true time.** It may gain, which only expires an order early.

| Who | Keeps | From |
| --- | --- | --- |
| Order management's leader (`DeadlineClock`) | The tick, on its monotonic clock. It goes into each `Submit` entry, with the term | Its bound, or a leap |
| Every other member (`GroupTick`) | An upper bound, also in the scratchpad | The `AskTime` round trips |
| A gateway (`LogClock`) | A lower bound, by which it converts each deadline once | Confirmations |
| Order management's publisher (`GroupReceiver`) | A lower bound on matching's monotonic clock, which it returns with each block as a token | Each `Tail` |

All three bounds are one class, `RemoteClock`. Matching logs the sender's tick plus its own clock less the token, which is the longest that the block can have waited.

A new leader goes on from its bound if that is on the tick of the leader who logged the last one, or of a later leader. Otherwise it leaps a year past the last logged tick, and every older deadline is past wherever it waits.

**Why it holds.** A gateway hears a leader's tick only in the confirmation of an entry that carries that leader's term. So every later leader finds that term in its state, and starts at or above that tick.
A gateway's bound is never above the tick, so a deadline that has really passed is below every later tick.

## Options

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which bound may a new leader use? | One from the term of its log's last entry, as first designed; or from the term of the last logged tick | The second. A member that is elected while it replays, and hands over at once, leaves an entry but no tick, and would have caused a leap. It costs a varint for each entry |
| When do followers learn of a new leader's tick? | At the next round of questions, within 500 ms; or at once | At once: the leader's own question names its term, and they ask back. Two failovers must now come within a round trip and a half to cause a leap |
| Whose answer counts within a term? | Any member's lowest; or only the leader's | The leader's. A follower that was suspended has a bound that is too low, and it would spread |
| Which moment does a confirmation show? | Its entry's, as before; or its sending | Its sending. The bound is then short by one trip and not by a whole commit. That also ends the lead in which a cold start's first orders expired 90 ms early, and `LogClock`'s questions in doubt |
| How much drift? | 250 parts in a million, as for traders' clocks; or 1,000 | 1,000, since NTP may slew two hosts by 500 each. Readings come every 100 to 500 ms, so it costs nothing until an outage |
| A gateway's time is ahead of the tick | Raise the tick to it, as a hybrid clock does; log its batch alone, with every deadline past; or refuse the batch | Refuse. Raising needs no other code and ends no session, but one gateway that is broken into could push the tick to its limit for good. A batch of its own leaves the gateway's backlog with deadlines that are too late |
| Matching of 0.6.0 beside the tick | Let it run; or wait for it | Order management's rules wait for matching's nodes. Those would judge by their own date too, and cancel every order if that is a deadline ahead |
| Orders that a promotion delivers | Run the logged tick on by the date | Written, and removed before it was committed. Matching is halted first, so it cancels them anyway |

Only the chosen ones were run.

## The upgrade

Before rules 7 a leader confirms with its date, and `MatchingClocks` translates as it did. The first tick is the date plus the largest offset that a waiting order was given, so no deadline grows.
Gateways use the same code for both times. They still send the fields by which a leader of 0.6.0 moves deadlines after a step back, and they end their sessions if such a leader's time falls by over a second.
A smaller fall is only followed, because the median of skewed clocks moves whenever a member restarts, and ending sessions would cancel protected orders in an ordinary upgrade.
So until rules 7 start, a step back of under a second can make an order that waits in an upgraded gateway late by that step.

## What is left

- A monotonic clock that stands still cannot be seen on its own host. Gateways show it to the leader, and the token shows it to matching, but only beyond 50 ms, and only for what is sent after the loss has grown that large.
- A block that matching's leader logged in time counts as timely, however late it commits.
- A reboot of all order management expires the orders in flight, however long their deadlines, up to a year.

## Cost

An order's path has no new hop or wait. An entry of order management has about 8 more bytes, and so has a block. An order no longer has its deadline translated, and a batch is no longer scanned after a step.

## Tests

`DeadlinePropertyTest` jumps any wall clocks by 1 ms to 400 days, and goes by the simulator's true time. We ran its first 24 seeds on 0.6.0's mechanism too (9ea85687).

| Clause | 0.6.0 | Now |
| --- | --- | --- |
| Among pauses, slow links, crashes and power cuts, no order is logged into a book after its deadline | 2 seeds failed, with 10 and 12 late orders | None |
| With jumps alone, no deadline expires | All 24 failed, each with 1 to 16 of 240 orders | None |

`TickTest` has the design's attacks, and five planted bugs show that it notices a missing leap, term check, token or refusal. Every seed's audit now checks deadlines in true time, where it did so only while no clock had jumped.

**Wrong guesses.** `GroupTick` first took any higher term's tick. By reading, one left in a scratchpad by a group that was then formatted again would have replaced the leader's own twice a second.
And the extra messages shifted the simulator's random draws, which showed [an old needless handover](bug-distant-group-changes-leaders.md#a-late-word-about-the-former-leader).
