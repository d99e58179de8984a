# L14: SQLite's log grew unnoticed under an outside reader

Seen by a model that tested the ledgers. While another program held a read transaction, `ledger.db-wal` grew without a word, and it kept its size afterwards.

**Cause.** No checkpoint can pass an open transaction, and SQLite reuses the file without shrinking it.

**Fix.** Beyond 128 MiB the ledger's note names the file and the cause, and the alarm `database_log_growing` is raised. Once the reader ends, the file is cut back to 32 MiB.

The growth itself cannot be prevented: SQLite has no way to end another process's transaction. Stopping the posting would turn a full disk some day into a
stalled record now, and the other journal modes let a reader block the writer.

**Test.** `LedgersTest.aLogThatAnOutsideReaderKeepsGrowingIsNoticedAndCutBackAfterwards`.

## The ledger's own readers did it too

A model that loaded a venue with 10 million accounts saw the log reach 2.2 GB during the deposits, with no outside program.

**Cause.** SQLite starts its log again only at a moment when no reader uses it. The daybook and the mender each read in short transactions, but a piece of changes takes tens of milliseconds, so the two overlapped
without a break. Keeping each transaction short, which we had relied on, is not enough.

**Fix.** Once the log is over 64 MiB, the poster asks for a checkpoint that waits for the readers (`RESTART`), for half a second at most. Readers that begin meanwhile do not use the log. An outside reader can outlast any wait, so
after each the log must grow by a quarter before the next. A lock between the ledger's own threads would have done too, but a `statement` or a `backup` may read the file from another process.

**Test.** `SqliteTest.readingsThatOverlapDoNotKeepTheLogLong`. Without the fix, its log reached 1.5 GB in 200 steps.
