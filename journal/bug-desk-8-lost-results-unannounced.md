# desk-8: `requests --results --to` did not name a restore that lost its fills

Found by a model that tested the operator's tools.

**How it showed.** An order was filled while the bus was down, and a later request was recorded. After `restore --bus-lost`, the command for a time between them printed no fill, and nothing on standard error.

**Cause.** `RequestRecord.lossesMs` took any later row as proof that nothing before it was lost. Results come late.

**Fix.** For results, the life must also show that every matching group had passed the time.

**Cost.** If a matching group was quiet from then until the restore, the restore is named although it lost nothing of the range.

**Test.** `RecordGapsTest.noBookIsGivenForATimeWhoseResultsARestoreHasLost`.
