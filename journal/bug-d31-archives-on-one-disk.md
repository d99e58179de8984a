# D31: two archives on one disk counted as two copies

Listed by a model that read the manual. It is fixed wherever a ledger's host can see the other archive.

**How it showed.** Two ledgers have the same `archive_dir`. Both deleted their old rows, so one lost disk took every copy of those days.

**Cause.** Each ledger archived by itself, and knew nothing of the other's storage.

**Fix.** `SharedArchives`. Before each step a ledger makes its folder, and then looks for those of the ledgers that post its streams. It keeps its rows and raises `record_files_failing` if one is beside its own.
So it does if one is on the same device, unless the two databases already share one.

| Option that lost | Why |
| --- | --- |
| Refuse equal paths in the cluster file | One path is usually a different disk on each host |
| The first ledger in the file may archive | A later one may have done so before the first had a folder |
| Refuse any shared device | A cluster on one machine could not archive at all, and would be no safer |

**Cost.** Ledgers that share replicated storage need a folder each, and hosts that do not see each other's. Days that were moved before stay where they are.

**What is left.** Nothing on a host shows that two mounts, or two hosts' volumes, end on one disk. That is equally so for two `data_dir`s.

**Test.** `OldDaysTest.twoLedgersDoNotLeaveTheOnlyCopiesInOnePlace` and `SharedArchivesTest`.
