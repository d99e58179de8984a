# dial-3: a group that was added on slow clocks changed a closed day

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** `add-group oms` ran on hosts that were five minutes slow, just after a day had been closed. A deposit to one of its accounts then appeared on that day.

**Cause.** A new group takes its date from its own hosts, and each group's day is cut by its own times.

**Fix.** `setup` compares the new group's date with that of `oms-1` before it gives the group its share of the supply, without which it takes no account. It refuses if they differ by over 1.25 s. That also covers a founding with several groups.
Handing the date over instead would have put the group into a dispute with its own clocks, which needs the operator too.

**Not changed.** A day that this has already changed stays so. The check needs rules 8.

**Still open (sundial-2).** A day is closed on fast clocks, a group is added, and `set-time` puts the date back into that day before the new group has a closing. That group's entries then join the day.
A closing by `setup` would prevent it, but would also make a false date final where `set-time` can still overrule it. `DailyStatementTest.aGroupThatWasAddedAfterADayWasClosedInAdvanceAddsNothingToIt` is expected to fail.

**Test.** `NewcomersTest.aNewGroupWhoseDateDiffersIsNotSetUp`.
