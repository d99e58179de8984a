# cellar-4: a ledger archived onto the disk of another's database

Found by a model that tested the operator's tools, on real processes.

**How it showed.** One ledger's `archive_dir` was on the device of the other's `data_dir`. It deleted its rows, and that disk's loss took both copies.

**Cause.** The fix of [D31](bug-d31-archives-on-one-disk.md) compared archives only with archives.

**Fix.** `SharedArchives` also compares with each other ledger's SQLite folder. Like mounts and other hosts, a PostgreSQL server's disk cannot be seen.

**Cost.** Such a ledger keeps its rows, and raises `record_files_failing`.

**Test.** `SharedArchivesTest.soIsOneOnTheDeviceOfAnotherLedgersDatabase`.
