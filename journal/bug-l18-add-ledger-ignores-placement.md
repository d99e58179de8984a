# `add-ledger` ignores where a group is placed

Found by a model that tested the fix of [L16](bug-l16-no-ledger-to-spare.md), and seen once. **Open.** No fix has been tried.

**How it shows.** Of seven ledgers the first three shared a PostgreSQL server, and `trades-1` was placed on the first. They said "cannot trim ... run 'kestrel add-ledger'",
which answered that none was needed. Moving two of them to other databases, or placing the group elsewhere, would let it trim.

**Cause.** `Ledgers` counts the databases of all ledgers, while the trim counts only those that post the stream.

**Test.** `LedgersTest.aGroupThatIsPlacedOnOneServersLedgersCannotTrim` in `operations`, which is expected to fail.
