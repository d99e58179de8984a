# The date never follows a jump

## The problem

A group's time was the median of its members' wall clocks ([log-time.md](log-time.md)), jumps included. One number then served as both stopwatch and date. Models that tested 0.5.0 and 0.6.0 found seven wrong answers with that cause, and
each fix guessed afterwards what a jump had done. Nine classes, of 884 lines, did so. Each time a narrower hole was found in the guess: [D2](bug-d2-clocks-that-jump-ahead.md), [shelf-2](bug-shelf-2-absent-member-confirms-a-return.md),
[cluster-3](bug-cluster-3-4-5-clocks-in-outages.md) and [pause-1](bug-pause-1-waiting-entry-hides-the-sure-time.md).

So the jump is now kept out. This file is about the date. Deadlines have a clock of their own, the tick, which no wall clock feeds.

## Options

Only the last was built. The other systems were read about, and not run.

| Option | Verdict |
| --- | --- |
| Log the leader's wall clock, as Aeron Cluster does by default | Deterministic, but not right |
| Serve only while most clocks agree, and never go back, as TigerBeetle does | A jump ahead that they share stays for good |
| Exit when far from most peers, as CockroachDB does | A shared jump goes unseen. And stopping would break our promise that one wrong clock refuses no order |
| Go on following the median, and mend each hole | Two histories can give every process the same readings and need opposite answers. Some guess is then always wrong |
| **Run the date on monotonic clocks, follow only small steps, and ask an operator about the rest** | Chosen |

**The trial.** A sketch of 40 lines ran on the 81 simulator tests of clocks, deadlines and expiries. Four known bugs stopped showing: pause-1, cluster-3 after a crash, quoin-3 and ground-2.
One test broke, which demanded that dates follow a false jump. With the guessing classes switched off, one more broke: a step of 700 ms at matching, whose own clocks the sketch still read.

## The design

- **Each member holds the date as an offset from its monotonic clock** (`KeptDate`). It learns it in the round trips that already read the peers' clocks, and keeps it beside the witness, which lasts exactly as long as that clock's count.
- **Only the leader moves it** (`GroupClock`), towards its *source*: the median of the wall clocks, or for matching the dates in order management's calls.
- **A source that is over 1.25 s away is a dispute.** An alarm is raised, no day is closed, and trading goes on. It ends when the source comes back, or with `kestrel set-time`.
- **A group with no date takes its source,** but never a time before its log's last. If that is over ten minutes past order management's log, it is a *guess*, which also closes no day.
- **Orders expire by the latest date that is possible.** Each doubt can only end an order early.

An order's path gains no hop and no wait. A block of orders carries two more numbers, and its entry one. Each fill loses a comparison of two groups' times.

## Where the first design was wrong

| It said | Why not | Now |
| --- | --- | --- |
| Follow within a second | A leap second is a step of exactly 1,000 ms, and readings are a few milliseconds off. It would raise a dispute about every other time | 1,250 ms |
| The highest term's date wins | A peer reads its date somewhere in a round trip. A member that was paused for 10 s gets an answer that is 10 s wide, and could pass its error on | A date is an interval. Answers that overlap it narrow it, and only a newer one that does not replaces it |
| The source is a majority of clocks that agree | With one member away, one clock that is 900 ms off would pull the date. Three scattered clocks would be neither a source nor a dispute | The source is the interval in which the median must lie. Only `set-time` needs agreement |
| Matching follows the date in each call | A block that was held up looks like a slow sender, and a queue that grows slowly would drag the date back without limit | The token that bounds a block's wait gives an interval too |
| Matching keeps its clocks until a sender gives a date | After a reboot onto fast clocks its first entries would expire every order, and leave the log ahead for good | Its entries keep the log's last time until a sender calls |
| Matching's clocks never count | If order management reboots onto slow clocks beside a matching group with right ones, an expired order would trade. 0.6.0 cancelled it | A date that matching has taken whole is a guess while its own clocks are ahead, and expiries go by those |
| The leader's first command logs the guess | Raft's own first entry comes before it, with the guessed date. After a second power cut between the two, the guess would be found in the log and trusted | That entry repeats the log's last time. The guess also travels with the date, so it outlasts the upgrade from rules that cannot log it |
| Refusing closings keeps a day open | A statement needs no closing once a change from after midnight is posted. `SetTimeTest` printed a finished day under a guess, which `set-time` then changed. Demanding a closing would end statements while order management is down | Each change says if its time is a guess, and such a one ends no day |
| `set-time` closes the senders' links | A second way to lose blocks, for a rare command | It goes round the groups until a round moves nothing |
| `set-time` ends with a closing | Run against clocks that are still ahead, it would close days to come, for good | The closing is left out if the operator's own clock is over a minute behind the new date |

With several order-management groups, matching follows the latest of the dates that are near its own. Following the first group would date some cancellations a millisecond before their expiry.

## What no system can tell

- **Every clock is wrong from the start.** Add a constant to all wall clocks, and no comparison changes. Dates and expiries are then wrong together, and deadlines are right.
- **Right clocks that jump, or wrong ones that are set.** Both give the same readings, as does a host that was suspended. Hence the dispute.
- **A reboot of every host onto wrong clocks** reads as a longer or shorter outage. Up to ten minutes ahead passes for an outage. With slow clocks, an expiry can be late until they are set.
- **Many small steps** look like slewing, and are followed.

## The price

Correcting a venue's date by over 1.25 s takes a command. So does the first statement after a long power cut, or a restore of an old backup. Clocks that jump ahead still expire resting orders early.
A matching group that has rebooted while all order management is away expires nothing until that returns, and nothing trades meanwhile.

## Tests

`DatePropertyTest` jumps any clocks by 1 ms to 400 days among pauses, slow links, crashes and power cuts, and judges by the simulator's true time. `DisputedDateTest` stages each row above, and an ordinary night.
`SetTimeTest` does it with real processes under libfaketime.
