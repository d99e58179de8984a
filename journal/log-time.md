# The log's time

Since 0.7.0 the date follows this median [only in small steps](time-without-jumps.md).

## The problem

Each entry has a time from its leader, and trades, reports and changes publish it. A leader started from the later of the
last entry's time and its own wall clock, and then counted on its monotonic clock. That was chosen when the time only measured
durations. As a date it had two faults, which we found by reading the code while working on [certificates' dates](hosts.md):

- One leader with its clock ahead dated all later trades from there, for good.
- A sitting leader never followed a corrected clock.

The simulator had moved clocks by up to 400 days all along and noticed nothing: its audit compares the streams' times with
each other, and never with the true time.

## Options

Only the chosen one was built. `WallClockTest` holds it to 10 ms of simulated true time, with errors of 5 s and of a year.

| Option | Outcome |
| --- | --- |
| The leader's own clock, allowed to go back | Ends "for good", but one wrong clock still misdates a whole term |
| Refuse votes to a member whose clock differs | Rests availability on clocks: of two survivors that disagree, neither leads |
| Limit how fast the time may change | A year's error takes years to work off, and a cluster that was down cannot catch up |
| Followers send their clocks with each heartbeat's answer | A new leader knows no clock when it writes its first entries, and those date the opening balances. A message that was held up looks like a slow clock |
| **Every member asks every other, and takes the median** | Built: `GroupClock`. It costs each pair of members four small messages every 500 ms. An entry still costs one reading of the monotonic clock |
| Two times in each entry, a date and a steady one | Durations would need no thought, but the log's format changes, and there are only four of them |

## Details that mattered

- **A reading is an interval.** The peer read its clock somewhere in the round trip. We take the point nearest our own clock,
  so a healthy leader goes by exactly its own and delay adds no noise. A round trip over a second replaces no reading.
- **Two clocks are the usual case after a failure.** The one nearer the log's time wins. The last entry's time alone would
  favour a slow clock in an idle group, so it is carried forward from when this node saw the entry. After a restart that is
  unknown: a clock that is behind by less than twice the downtime wins until a third member answers.
- **Small corrections are waited out**, up to a second. Otherwise each change of leader could put times out of order.
- **The alarm is not in `status`'s note.** A note makes a node unready, and a wrong clock must not take a node out of service.

Replay is untouched: the time is in the entry, and machines read no clock.

## What measured durations with it

| User | Across a step | Change |
| --- | --- | --- |
| Gateways' leases | Already moved by 0 to 1 s an entry | None; a test |
| Rate limits | Compare seconds for equality, so a step starts a new second | None |
| Market-data watches | A step forward ended every live watch, and a step back would keep a dead one for as long as the step | The lease has two halves. The second starts when a request finds the first over, and a deadline too far off is pulled in. It needs no new state, and the first rules keep the old deadline |
| Transfer keys | An applied key's bound is a maximum, so no step revives it | We first thought that was all. But slow clocks refuse a correctly dated key as early; once it was forgotten and the clocks were set, a late copy passed for new. Such keys now have a small filter of their own |

A key that is used while the time is ahead raises the bound until that date, and dated keys are then looked up in the filter
like undated ones. Lowering the bound at a step back would mend that, but the step may be the clocks going wrong, and then a
transfer could be paid twice. We kept the rare refusal.

## Statements

They no longer rest on these times for their order: see [statements.md](statements.md).
