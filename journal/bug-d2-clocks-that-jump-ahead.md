# D2: clocks that jumped ahead booked entries on a false day

Found by a model that read the manual of 0.5.0, which admitted it. It is mended only in part.

**How it showed.** Most of a group's clocks are a day ahead for an hour, and are then set. If nobody prints a statement before the false time comes, that hour's entries and all that follow are on the next day for good.

**Cause.** Only a closing overrules a false date, and only a reader asked for one.

| Option | Why not, or why |
| --- | --- |
| The reader discards dates that a later entry steps back from | The record looks the same if the clocks fell behind after a pause, and then right dates would be discarded |
| The group closes whenever its time steps back | The same |
| Ledgers close every few minutes | On one host their clocks are wrong too, and would close days to come without anyone asking |
| The group's time does not follow a jump | A group that started with slow clocks would stay wrong after they are set |
| **The group closes when its time returns to a setting that it had left for a later one** | Chosen. A member's steady clock tells "ahead and back" from "behind" |

**Fix.** `ClockReturns`, in every member. A first draft took a setting from any entry that agreed with the member's own clock. A log that is replayed under slow clocks passes through such a time, and the closing would have
overruled right dates. So a setting counts only once entries have kept pace with the steady clock.

**Cost.** A comparison in each turn of a node's loop. Clocks that start behind, are set, and fall behind again by the same amount look like a jump ahead, and the entries in between then stay on the day before them.

**What is left.** A leader that has started since before the jump has no steady clock that spans it. And a reader whose clock is ahead with the group's can close days to come: no clock then differs from a true correction,
and a printed day may never change. Refusing closings after any jump until an operator confirms the time would end the second, at the price of a new command.

**Test.** `ClockReturnsTest`, and `DailyStatementTest.aClosingAtTheClocksReturnKeepsEntriesOnTheirDayHoweverLateItIsRead`. `aDayThatWrongClocksClosedInAdvanceGetsItsEntries` is expected to fail.
