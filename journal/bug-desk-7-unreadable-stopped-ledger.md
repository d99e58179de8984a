# desk-7: a stopped ledger's failed disk stopped the readers on its host

Found by a model that tested the operator's tools.

**How it showed.** `backup`, `requests` and `book --at` exited with 1, although two sound ledgers ran.

**Cause.** `RecordedRequests.copies` let the error of listing that folder escape.

**Fix.** `IdleShelf` reads the folder at the first question, and fails as a ledger that does not answer. A folder whose existence cannot be told is no longer taken for an empty one.

**Cost.** None.

**Test.** `RecordedRequestsTest.theRecordFollowsItsPlacementAndOneUnreadableFolderStopsNoReader`.
