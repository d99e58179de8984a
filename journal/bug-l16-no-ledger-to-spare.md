# `add-ledger` left no database to spare, and counted one server twice

Reported by a model that tested the ledgers. With an exact majority of databases, as with two ledgers or three on two servers, it said that none was needed, although one
ledger down stopped the trim. It also took two spellings of one PostgreSQL server for two, while the trim counts them as one.

**Cause.** `Ledgers.lacking` stopped at a majority, and compared URLs.

**Fix.** A cluster of several replicas gets enough to lose one database. Running ledgers are asked for the name under which the trim counts them.
Normalising URLs lost, since it cannot see through a proxy or a second address. `up` still adds ledgers only where nothing could be trimmed, so it does not undo a removal.

**Cost.** Three ledgers on one server now get four more, where they got two.

**Tests.** `LedgersTest` in `operations`: `anExactMajority...` and `twoSpellings...`.
