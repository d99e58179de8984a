# pulse-1: with three matching replicas, `force-admission` never got its answer

Found by a model that tested the fixes of [1.23](bug-1.23-survivor-lacks-only-a-halt.md) and S15. A survivor lacked only a halt, and the command failed with "no leader answered".

**Cause.** The two fixes were written at the same time. One gave matching a second kind of query. The other has followers repeat each query, and took every one for a page of a book. `LostDirectivesTest` has one replica in each group, which repeats nothing.

**Fix.** `extentOf` is given the query, and matching repeats any other query whole.

**Test.** Each admission in `LostSettingsTest` now also asks as a follower would. Without the fix, seven of its cases fail as the answer is read as a page.
