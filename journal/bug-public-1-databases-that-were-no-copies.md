# public-1 and public-3: databases that counted as copies and were none

Found by a model that tried other projects' bug reports on 0.6.0.

**Seen.** Three ledgers of one host had `jdbc:sqlite:ledger.db`. They opened one file, counted as three copies, and let the bus trim. After a start from
another working directory none had the trades. Separately, a PostgreSQL server with `fsync=off` counted as a copy.

**Cause.** A SQLite database was taken to be private and lasting because the default one is: `data_dir` is locked, and refused on tmpfs. Any `jdbc_url` skipped both checks.
Reading for the same kind gave more: with any URL, the ledger's copy of the requests could be on tmpfs. So could every archive, and a `ledger.db` that was a link.

**Decision.** Take only what can be shown, and refuse the rest.

| Question | Answered by |
| --- | --- |
| Which file is it? | `SqliteFile.named` takes a whole path, plain or as a `file:` URI, and nothing after it. SQLite is then given a URL made from that path, so it opens the file that was checked |
| Is it this ledger's alone? | A lock beside the real file, held by the ledger's process or the keeper that fills it. A second hard link is refused, since it would have its own lock and log |
| Does it last? | `DataDisks`, for the real file, the data folder and the archive |
| Does PostgreSQL keep it? | `PostgresServer`, in the round trip that already named the server: `fsync`, `full_page_writes`, not a standby, and ordinary logged tables and partitions |

| Option that lost | Why |
| --- | --- |
| Resolve a relative URL against the cluster file's folder | A ledger of 0.6.0 has its rows wherever it was started. It would open a new, empty file in silence. The refusal says where to look |
| List the harmful settings | `mode`, `vfs`, `nolock`, `immutable` and the driver's pragmas are an open set |
| Compare the URLs in the cluster file | It cannot see links, shared mounts, or two names of one host. And an error in that file stops `halt` and `status` too |
| Name the storage by boot ID, device and inode, and count equal names once | Machines cloned from one snapshot could have equal names, and would never trim. Two writers would also go on sharing the file |
| An owner's name in a table | A copy of another ledger's file would be refused, although it is separate |
| Lock the database file itself | POSIX drops a process's locks when any of its descriptors of the file is closed, and SQLite closes its own |
| Check PostgreSQL once, at login | A reload turns `fsync` off under open connections, and a pooler may change the server |
| Find unlogged tables without the catalog, by the size of an index's init fork | It needs the index's name, and misses partitions. So the role now needs `SELECT` on `pg_class`, which every role has by default |

**Not seen by any check.** What lies under a PostgreSQL server or a mount, and one file that is bind-mounted alone into two containers.

**public-3.** With several hosts, the driver looked the whole list up in the password file, and reported only the last host's error. The ledger now gives it one host at a time, and joins the errors.

**Tests.** `SqliteFileTest`, `DataDisksTest`, `LedgerFolderTest.aSecondLedgerDoesNotStartOnTheFileOfTheFirst`, and four in `PostgresTest`.
