# D2: clocks that jumped ahead booked entries on a false day

Found by a model that read the manual of 0.5.0, which admitted it. 0.6.0 mended it only in part, as follows. The last section has the fix.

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

**That fix caused a bug**, which a model that checked the changed tests pointed out. Clocks that start behind, are set, and fall behind again by the same amount look like a jump ahead and back. The closing then moved right entries to an earlier day.
The group's readings are the same in both histories, so it must not decide. Its closing now has the basis `RETURN`, which proves no day. The next reader's closing makes it final, or void if the reader agrees with a setting that the clocks had come back from.
A statement that depends on a `RETURN` waits for that. This also keeps a return from one false time to another from closing days in advance.

| Not built | Why not |
| --- | --- |
| Delete `ClockReturns` | D2 needs one jump, and this case needs three steps of the same size |
| Close only on a setting that a reader has vouched for | A venue that has printed nothing since its boot would get D2 back |
| Void the return if the log's time leaps ahead again | An outage as long as the jump would void it too |

**Cost.** A comparison in each turn of a node's loop, and a witness's file has 8 KiB instead of 256 bytes. A closing has one more field under rules 6. Until those start, a return counts as a reader's closing.

**What is left.** In each case, two histories give every process the same readings, and need opposite answers.

| Case | It looks just like | What would tell them apart |
| --- | --- | --- |
| Every host of the group has rebooted since before the jump | An outage as long as the jump, after which the clocks fall behind. A closing would then overrule right dates | A reader's clock. So a statement mends it |
| Slow clocks are set, fall behind again, and [most of the group's hosts](bug-shelf-2-absent-member-confirms-a-return.md) miss that or reboot before the next statement. The entries in between stay on the day before them | A jump ahead and back, and then an outage as long as the jump | Only an operator |
| A reader whose clock is ahead with the group's closes days to come | Clocks that were slow, or hosts that were suspended, and are now right. The statement must then be given, and may never change | Only an operator |

For the second, refusing closings after any jump until an operator confirms the time would stop statements after every true correction, and needs a new command.
Letting the return overrule such a closing would change a printed day. Neither was built.

**Test.** `ClockReturnsTest`, and `DailyStatementTest.aClosingAtTheClocksReturnKeepsEntriesOnTheirDayHoweverLateItIsRead`. `aReturnToSlowClocksIsVoidOnceAReaderAgreesWithTheLaterOnes` shows the second fix.
`aDayThatWrongClocksClosedInAdvanceGetsItsEntries` and `ClockReturnsTest.soDoesOneAfterAllHaveRebooted` are expected to fail.
The first case has the very steps of `ClockReturnsTest.aLogThatIsReplayedUnderClocksThatAreBehindClosesNothing`, which demands the opposite.

## In 0.7.0: the jump is never logged

We took the two options that this page had turned down: the group's time does not follow a jump, and an operator confirms the time. See [the design](time-without-jumps.md).
`ClockReturns`, `LeftSettings`, `ClockNotes` and `TradeDates`, of 518 lines, are deleted with their tests. Ledgers still read the closings that they wrote.

| Case that was left | Now |
| --- | --- |
| Every host has rebooted since before the jump | The date is a guess, and closes nothing. `set-time` writes the closing that overrules it |
| Slow clocks are set, and fall behind again | Neither step is followed, and no group closes by itself |
| A reader's clock is ahead with the group's | The group's date is not, so the reader is refused |

A venue that was founded on wrong clocks can still close days in advance, and those stay closed. `DisputedDateTest` and `DatePropertyTest` show the three cases.
