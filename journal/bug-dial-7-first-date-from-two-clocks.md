# dial-7: one slow clock of three misdated every trade of a new venue

Found on real processes by a model that tested the back office under wrong clocks.

**How it showed.** Two hosts started first, and one was an hour slow. When the third came, order management's date jumped to the truth. Matching took that for a dispute, and went on dating trades an hour back.

**Cause.** A leader without a date took the earlier of two clocks.

**Fix.** A member without a date does not stand while the clocks that could be the median, less those that are behind the log, are over 1.25 s apart (`GroupClock.objectionToLeading`). `status` says so.
Letting matching follow the jump would still have misdated all that came before the third host.

**Cost.** A new or restored group does not start on two hosts of three whose clocks differ. A restart is not affected: the date is then kept, or after a reboot all members vote.

**The first fix stopped a group for good.** Seed 2775 of the simulator rebooted a group of four, in the middle of a change of members, onto clocks whose middle two differed. It waited for a clock that does not exist.
A member now waits only while some clock is unknown. So a group of even size whose clocks split evenly takes the earlier, as 0.7.0 did.

**Test.** `WallClockTest.aNewGroupTakesNoDateFromTwoClocksThatDiffer`.
