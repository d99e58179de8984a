# A failure to seal looked mended for a step

`RecorderTest.aFailureToSealIsReportedAtEachStepUntilItIsMended` failed once in a whole run.

**Cause.** After a failure the recorder loads its spools again, and awaits the first one's seal. If the seal had failed before the next spool was begun, the only spool was taken for the open one. The step then started its seal, and returned before it failed.

**Fix.** The first step after a failure awaits the oldest seal before it returns.

**Test.** `RecorderTest.soIsOneThatComesBeforeTheNextSpoolIsBegun`.
