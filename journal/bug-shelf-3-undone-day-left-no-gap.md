# shelf-3: a moved day that a restore had undone was not missed

Found by a model that tested the fix of [cellar-3](bug-cellar-3-8-moved-days-whose-storage-is-away.md), on real processes. **Open while the storage is away.**

**How it showed.** The last day before a lossy restore was behind a link on every ledger, and its storage came back only after they had started. Until a restart, `requests` and `backup` exited with 0 without its rows.

**Cause.** The curator looked for returned files only while it had a gap. But no later part names the parts that a restore has undone, so their absence leaves none.

**Fix.** It looks in every step.

**Open.** While the storage is away, those rows are missing with no error. A dangling link could count as a gap, which was not tried for lack of time. That would not show a link to an empty mount point.

**Cost.** Each step lists the whole folder. That was not measured on a large record.

**Test.** `RecordGapsTest.soDoesOneThatARestoreHasUndoneAlthoughItLeavesNoGap` failed before the fix, and expects the open case to fail.
