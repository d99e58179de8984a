# A restore with `--save-missing` did not go on with its plan

Reported by a model that tested recovery, as a second run that saved nothing. That did not show: the second run saved the same rows. But it made a new plan,
although the manual says that the same flags go on with the stored one. That is [R17](bug-r17-interrupted-restore-forgets.md) again.

**Cause.** Only planning saved, so the option ruled out the stored plan.

**Fix.** The stored plan is taken up, and `Planner.saveMissing` saves. It reads the ledgers' databases once they are stopped, since a ledger that is starting seems to hold nothing.

**Test.** `RestorePlanTest.aRestoreThatSavesWhatIsMissingGoesOnWithItsPlanAndStillSaves`.
