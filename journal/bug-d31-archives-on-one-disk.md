# D31: two archives on one disk count as two copies

**Open.** Listed by a model that read the manual.

**How it shows.** Two ledgers have the same `archive_dir`. Both delete their old rows, so one lost disk takes every copy of those days.

**Cause.** Each ledger archives by itself, and knows nothing of the other's storage.

**No fix was tried.** A ledger could see its peer's folder beside its own, but not that two folders, mounts or hosts share a disk. Refusing one folder would also stop those who use replicated storage for it.

**Test.** `OldDaysTest.twoLedgersDoNotLeaveTheOnlyCopiesInOnePlace`, expected to fail.
