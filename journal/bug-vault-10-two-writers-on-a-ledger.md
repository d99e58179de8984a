# vault-10: in a switchover, a keeper and a ledger could write one folder

Found by a model that tested the fixes to sites and recovery. The old site's keeper started beside its ledger, which runs again during a switchover. It then logged that the ledger's spool of requests was damaged. No row was seen to be lost.

**Cause.** Neither process locked the ledger's folder. Only the order of the switchover's steps kept them apart.

**Fix.** Both lock it, so whichever starts second ends and names the folder. Looking at the other's port instead would leave a race.

**Cost.** If that keeper starts first, the old ledger cannot, and the streams are not trimmed until the switchover ends.

**Test.** `LedgerFolderTest`.
