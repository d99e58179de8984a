# manuals-3, manuals-4 and the rest of public-1: storage that passed for a lasting copy

The first two were found by a model that checked 0.7.0 against other projects' manuals. The third was [left over](bug-public-1-databases-that-were-no-copies.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Replicas and ledgers started on a tmpfs that lay over another mount | Java names a file's store by the first mount at its path, which is the hidden one | `Mounts` finds the mount by the file's device. The same goes for `witness_dir` |
| A ledger posted into an unlogged child table, and a crash of the server emptied it | `pg_partition_tree` knows only declared partitions | The check follows `pg_inherits`, which has both kinds |
| One SQLite file, mounted alone into two containers, counted twice | The lock and the write-ahead log lie beside the file, and so in each container | A database that is itself a mount point is refused |

**Cost.** The ledger's role needs `SELECT` on `pg_inherits`, which every role has unless it was revoked. `PostgresTest`'s hardened role is given it, and loses nothing else.

**Left.** No process can see what lies beneath a file system or a database server, such as a shared volume or a disk that ignores syncs.

**Tests.** Two in `DataDisksTest`, and a case of `PostgresTest.aTableThatACrashCouldEmptyIsNoCopy`.
