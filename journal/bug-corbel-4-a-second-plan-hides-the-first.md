# corbel-4: a second plan gets past the refusal of attic-8

Found on real processes by a model that tested the recovery fixes. The plan for the later backup was written twice. The restore was not refused, and the finished day gained a withdrawal. This breaks LED-11.

**Cause, by reading.** `GivenUpRows.closerOf` takes the latest plan that ends in the backup's generation. The unused one could read no ledger, so it has the later backup's own end, and hides the earlier plan.

**Fix.** The restore looks past plans that keep every row, to any that gives some up. The cost is more of [corbel-3](bug-corbel-3-an-unused-plan-blocks-a-restore.md)'s needless refusals.

**Test.** `ContainersTest.aLaterBackupChangesNoDay*` now writes the plan twice. That form was not run without the fix.

## How it ended

[The cutoff](restore-cutoff.md) has replaced that refusal. No restore reads an earlier plan for rows.
