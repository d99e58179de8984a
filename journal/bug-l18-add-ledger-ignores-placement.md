# `add-ledger` ignored where a group is placed

Found by a model that tested the fix of [L16](bug-l16-no-ledger-to-spare.md), and seen once.

**How it shows.** Of seven ledgers the first three shared a PostgreSQL server, and `trades-1` was placed on the first. They said "cannot trim ... run 'kestrel add-ledger'",
which answered that none was needed. Moving two of them to other databases, or placing the group elsewhere, would let it trim.

**Cause.** `Ledgers` counted the databases of all ledgers, while the trim counts only those that post the stream.

**Fix.** `Ledgers` counts for each stream, and picks its ledgers with the code that the trim uses. New ledgers go at the end of the file, so they help a placed group only if its ledgers
wrap around that end. Then `add-ledger` adds as many as help. Otherwise it names the stream, its ledgers and the two remedies: as an error if it has nothing to add, and else as a warning.
`up` adds ledgers only where they help.

| Option that lost | Why |
| --- | --- |
| Insert new ledgers after the one that the group is placed on, or move the group | It would take the stream from ledgers that hold it, and shift other groups, against what the operator wrote |
| Let a placement pass over ledgers that share a server | Which ledgers post would depend on how URLs are spelt, and ledgers of 0.4.0 would pick others |

**Tests.** Three in `LedgersTest` of `operations`. `aGroupThatIsPlacedOnOneServersLedgersCannotTrim` was expected to fail until the fix.
