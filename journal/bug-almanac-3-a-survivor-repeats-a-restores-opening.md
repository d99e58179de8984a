# almanac-3: a survivor repeated a restore's opening

**Fixed.** Found on real processes by a model that tested [the cutoff](history-cutoffs.md).

One member of `oms-1` stayed down after a restore. A taker of `oms-2` filled one of its makers. The other two members lost their disks, and the first was admitted by force. It settled the fill again, and the maker withdrew the proceeds.
The statement lacked the second fill and closed at -300, with exit code 0. `verify` failed.

**Cause.** The survivor still owed the restore's opening, and wrote that in place of a forced admission's. Readers went back to earlier results only after the latter.

**Fix.** They go back after any opening that has the generation of the one before. That includes a lossless restore's, where it changes nothing, but reads the other groups' trades once more. The adjustment is still called `restore`.
Having the survivor write another cause would need new rules, which an old backup does not have, and would not mend existing records.

**Test.** `DailyStatementTest.aMakersFillThatAForcedAdmissionLostIsEnteredAgain`, whose new case failed without the fix.
