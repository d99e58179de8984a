# corbel-1: truss-3 remained with two order-management groups

Found by a model that tested the fix of [truss-3](bug-truss-3-entries-behind-an-excused-gap.md). The gap had a maker's fill, which the other group had published. The maker's later withdrawal was printed with a negative balance. This breaks LED-10.

**Cause.** A group's replay leaves the gaps in other groups' trades to those groups. The taker's group had no entry behind its gap, and so did not fail the day.

**Fix.** With several groups, a day fails if it has missing rows before an opening, whether or not an entry follows them.

**Cost.** Such a day has no statement, even if no maker was concerned.

**Test.** `DailyStatementTest.aMakersFillThatARestoreHasGivenUpFailsTheDay`, which failed without the fix.
