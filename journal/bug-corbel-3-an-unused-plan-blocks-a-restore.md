# corbel-3: a plan that was never used makes a restore refuse

Found on real processes by a model that tested the recovery fixes. A plan was written for an older backup, and then one for the newest. `restore --plan` refused, although no restore had run. The refusal added for attic-8 brought this in, and is kept, since a changed day is worse.

**Cause, by reading.** `GivenUpRows.closerOf` counts every plan in `generations/`. One host cannot prove that a plan never ran on another.

Counting only plans in which a replica has run here would let a host with only a ledger through. So the refusal stays, and now names this case and its way out.

**Test.** `ContainersTest.aPlanThatWasNeverCarriedOutPreventsNoRestore`, an expected failure.

## How it ended

Fixed by [the cutoff](restore-cutoff.md). The refusal is deleted. A plan that was never carried out wrote no opening, so it decides nothing. The test is no longer marked.
