# reel-1: a damaged log at the standby undid confirmed withdrawals

**Fixed.** Suspected by a model that read the code, and shown on real processes by another.
One bit of a stopped keeper's log was flipped, in a confirmed withdrawal, and the site was promoted. The money was back. This breaks SITE-3 and SITE-9.

**Cause.** The keeper had one copy of each log, and `Reel.resume` cut it at its first bad record, as it must after a power cut. Nothing told damage from a torn write.

**The first fix was only a warning.** The reel noted that it had cut something. Only the first process to open the log saw that, so a restart of the keeper, or a second run of `promote`, hid it. A file that ended early, on a record's boundary, gave no warning at all.

**Fix.**

- Every file that a promotion reads is stored twice, byte for byte (`TwinFile`): logs, streams, snapshots and the checkpoint. Both are synced before an entry is applied, and so before it is confirmed. A read falls back to the second at the same position. Opening the copy compares the two, and gives each the records that only the other has.
- After both are synced, `KeptLog` writes the last index to a third file. A log that ends before that index has lost entries. One that is torn after it has not.
- A keeper cuts such a log, and fetches the rest from the leader. The index stays, so the loss is remembered for exactly as long as it lasts. No separate note must be written or cleared.
- `promote` cuts nothing. It refuses, names the entries, and gives the flag that accepts that very loss, `--accept-lost-log GROUP:ENTRY`.
- Copies of 0.5.0 and 0.6.0 get their second files when they are first opened. They have no index, so anything unreadable at a log's end counts as a loss of unknown length, until a leader says that it has no more. That also refuses a harmless torn write, once, on an old copy.

All the other options were judged by reading.

| Other option | Why not |
| --- | --- |
| Cut no bad record that a sound one follows | Keeps only the warning, and the last record is the likeliest to hold the withdrawal |
| Sync one copy and then the other, with no index: a record that is bad in both was then never torn | One sync fewer. But two files that end early, or are gone, pass for whole, and a cut needs a note of its own |
| Store only the logs twice | A bad bit in a snapshot or in the checkpoint would still cost the whole site |
| Write each record twice in one file | One bad sector or one truncation takes both, and old copies would need converting |
| `Files.copy` for snapshots | Newer Java may ask the file system to share the blocks, which is no second copy. The bytes pass through a buffer instead |
| Rebuild the entries from the standby's ledger | It is filled later than the confirmation, and has rows, not entries |

**Cost.** Twice the keeper's disk space and writes, and three syncs for each batch of a log where there was one. No order waits for them; a withdrawal and a revocation do. Opening a copy reads both halves once. None of this was timed.

**Left.** Both copies are on one disk, whose loss leaves nothing to promote. A running keeper does not look for damage in what it has already read: the next checkpoint replaces it, or the next start mends it.

**Tests.** `KeptLogTest` flips, shortens and deletes either copy or both, by seed. `KeeperDamageTest` does it to real processes: every first file damaged, both copies with and without the other site, a restart in between, and the copies of both earlier releases.
It replaces `KeeperFaultsTest.aPromotionSaysThatTheNewestFileOfALogIsDamaged`, whose balance was an expected failure.
