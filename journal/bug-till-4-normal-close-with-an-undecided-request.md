# till-4: a shared session's Close was answered as normal, although its cancel-all was dropped

Found by a model that tested shared accounts. Order management held requests back for 5 s. A shared session sent `cancel_all` and a Close frame, and got `unknown` and then status 1000. Its order stayed open.

**Cause.** The connection counted any answer as the end of a request. `unknown`, `pending`, `too_early` and the like say that the request may not have been carried out.

**Fix.** The connection keeps the IDs whose latest answer was not final. If any is left at the Close, it sends `closed` and status 1011. A resend that gets a final answer takes its ID out.
The set holds 1,024. Once it is full, that connection never ends as normal.

**Test.** `CleanCloseTest.aSharedSessionsCloseIsNormalOnlyIfEveryRequestHasAFinalAnswer`.
