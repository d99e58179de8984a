# truss-1: a backup of the old site changed the day of a promotion

Found by a model that tested the operator's tools. After a promotion, the only ledger lost its database. It was given the old site's last backup, and then one from since, with `restore --record-only`.
The promotion's finished day gained a lost deposit and a `restore` line. This breaks LED-11, and is a hole in the fix of [attic-8](bug-attic-8-later-backup-through-an-empty-ledger.md).

**Cause.** A plan says where the record ended. A promotion read that after it had moved the streams to its interim generation, so its plan seemed to say nothing about the old site's IDs.

**Fix.** It takes the ends from the cut, before anything is settled (`FinalCut.lastKeptId`).

**Cost.** None.

**Test.** `RestoredOntoEmptyLedgersTest.norWhenThatIsThePlanOfAPromotion`, which failed without the fix.

## How it ended

[The cutoff](restore-cutoff.md) has replaced the plans' record of where the rows ended. The test is now `norAfterAPromotion`.
