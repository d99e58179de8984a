# books-6: a restore that lacked nothing left a gap

Found by a model that tested the ledger of 0.5.0.

**How it showed.** `requests` exited with 3 and an alarm was raised, although no request was missing.

**Cause.** The restore's proof had an emptied ledger record one leader's mark, and the mark before it was in no copy.

**Fix.** A hole is none if it lies beyond the point that the next life goes on from, and no request or result follows it in its own life. If one does, the hole may hide recorded rows, and stays.

**Cost.** None.

**Test.** `RecordGapsTest.leadersMarksThatARestoreLeavesBehindAreNoGap`.
