# books-3 and books-4: a day on another file system took no new or mended part

Found by a model that tested the ledger of 0.5.0.

**How it showed.** The ledger said "Invalid cross-device link" and recorded nothing more, and a damaged part of that day was never replaced.

**Cause.** Drafts were written beside the days' folders and renamed into them.

**Fix.** Drafts are written in the day's own folder, and deleted if they are not installed.

**Cost.** None.

**Test.** `RecordGapsTest.aDayOnAnotherFileSystemTakesNewPartsAndIsMended`.
