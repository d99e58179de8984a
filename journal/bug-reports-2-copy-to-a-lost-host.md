# reports-2: a ledger did not give up on a PostgreSQL host that was lost during a COPY

Found by a model that tried public reports of other systems.

**How it showed.** The second host of the URL had no trades after 151 s. The ledger's thread was blocked in a write.

**Cause.** The driver's timeout is the socket's, which bounds only reads.

**Fix.** The driver gets sockets that close themselves when a write makes no progress for that timeout. A watchdog around the COPY alone would have left large batches of changes unbounded.

**Cost.** A timer for each write. A URL that names its own `socketFactory` does without.

**Test.** `PostgresTest.aServerThatStopsReadingDuringACopyIsGivenUp`.
