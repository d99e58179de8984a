# Two fixes barred past books (spool-1, spool-2)

Found by a model that tested the fixes of [skew-2](bug-skew-2-gaps-went-by-the-wrong-clock.md) and [shelf-4](bug-shelf-4-empty-book-before-the-founding.md), on real processes.

| ID | `book --at` exited with 3 | Cause | Fix |
| --- | --- | --- | --- |
| spool-1 | After a restore that lost nothing, while any group had sent matching nothing | The census waited for the receipt of a halt, on the wrong guess that every restore halts | It waits only if the venue is restricted, since only that is handed over |
| spool-2 | For every time before a quiet group was added, once that group had been restored | It was replayed from its founding, and no result showed that the time had passed before the loss | It is replayed only if it has a row by that time |

**Limit.** If a slow matching clock dated a group's first orders before its founding, and the record lacks those very rows, the book lacks them with no error. The founding's cut cannot know matching's time.

**Tests.** `RecordGapsTest.aRestoreThatLosesNothing...` and the one after it, which failed before the fixes.
