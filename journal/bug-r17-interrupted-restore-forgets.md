# A restore that was run again ignored order management's folders

Suspected by a model that reviewed the code, and confirmed by a test. A restore raises the cluster's file first. Run again after an interruption, it took the intact
folders for another generation's. A restore that lacked nothing then needed `--accept-data-loss`, and a revocation that only those folders had was lost.

**Cause.** The command made a new plan, although the first was stored in `generations`.

**Fix.** It goes on with a stored plan of the same backup in which no node has run, if the flags allow that plan and it is still current. A new plan keeps the
revocations of every such plan. Running the old folders under a lowered file would fail once half of them have been replaced.

**Test.** `RestorePlanTest.anInterruptedRestoreGoesOnWithItsPlanAndAnotherKeepsItsRevocations`.

**A second bug, from that fix.** A model that tested it saved the cluster's file and `generations` between a restore and `up`, traded, lost the machine and restored
on the copy. The plan had no mark of a start, so generation 2 was used again and a trade's ID got a second content. A stored plan is now taken up only if no data folder has had a leader in that generation,
and a majority of every order-management group's is here. Two wrong versions came first, each shown by another model. Asking that of every group stopped a restore for matching's lost disks.
Taking the bus's fences as proof lost a withdrawal, which order management had paid with the bus down (`aBusThatHasNotSeenAGeneration...`). See `RestorePlanTest.aCopyOfAStoredPlanDoesNotProveThatItsGenerationNeverRan`.
