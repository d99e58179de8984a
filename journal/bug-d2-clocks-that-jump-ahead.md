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

That still failed if the leader had restarted since before the jump. The steady clock belongs to the host, so `ClockNotes` now keeps the settings beside the witness, which lasts exactly as long.
And a follower that has seen the return asks for the closing, if none has come within four seconds.

Remembered settings made a replay dangerous: the entries of a jump, replayed as late as the jump was wide, look like its return. So a return counts only if the entry agrees with the member's own clock, or keeps pace.
A file in the data folder was the first plan, but needed the boot's ID, a worker and a full disk's handling.

**Cost.** A comparison in each turn of a node's loop, and a witness's file has 8 KiB instead of 256 bytes. Clocks that start behind, are set, and fall behind again by the same amount without a reboot look like a jump ahead,
and the entries in between then stay on the day before them.

**What is left.** In each case, two histories give every process the same readings, and need opposite answers.

| Case | It looks just like | What would tell them apart |
| --- | --- | --- |
| Every host of the group has rebooted since before the jump | An outage as long as the jump, after which the clocks fall behind. A closing would then overrule right dates | A reader's clock. So a statement mends it |
| A reader whose clock is ahead with the group's closes days to come | Clocks that were slow, or hosts that were suspended, and are now right. The statement must then be given, and may never change | Only an operator |

For the second, refusing closings after any jump until an operator confirms the time would stop statements after every true correction, and needs a new command.
Letting the return overrule such a closing would change a printed day. Neither was built.

**Test.** `ClockReturnsTest`, and `DailyStatementTest.aClosingAtTheClocksReturnKeepsEntriesOnTheirDayHoweverLateItIsRead`. `aDayThatWrongClocksClosedInAdvanceGetsItsEntries` is expected to fail.
The first case has the very steps of `ClockReturnsTest.aLogThatIsReplayedUnderClocksThatAreBehindClosesNothing`, which demands the opposite.
