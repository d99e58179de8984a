# A halt that waits in another group outlasts a resume

**Open.** Noted by models that reviewed halts. A halt fails, but `oms-2` has logged it. A resume then goes through `oms-1` alone, and matching takes it. When the halt arrives, the books close.
The `resume` command fails in that case, since it must reach every group. Java's `OmsClient.change` reaches one group, and succeeds.

| Option | Verdict |
| --- | --- |
| Drop a halt whose sender had not seen the last resume | Matching gets the same two messages if the halt was asked for *after* the resume, and the manual promises that this one wins. No rule in matching can serve both |
| Have only `oms-1` ease | The same two messages again |
| Refuse a resume through one `OmsClient` | It would break the programs that rightly resume each group in turn, and leave their venue halted |
| Confirm a resume only once every group has answered matching's notice | This would do. It needs a further directive, and matching must know groups that have never called it. Not built |

The error is on the safe side: the books close, and every group shows it.

**Test.** `SharedSettingsTest.aHaltThatWaitsInAnotherGroupUndoesNoResumeThatSucceeded` is expected to fail.
