# wires-5: a ledger's key filled the bus with streams

Found on real processes by a model that tested clients and guards.

**How it showed.** The key registered its own cursor on 4,000 `trades` streams of groups that did not exist. No consumer could be registered afterwards, even once the key was revoked.

**Cause.** The bus takes any `trades-N` or `changes-N` for the venue's own, and those count against no share.

**Fix.** Its leader refuses a ledger's registration unless its cluster file has the stream, or a ledger is already registered there, as `setup` sees to. Streams that were already made up are not removed.

**Cost.** None on an order's path.

**Test.** `LedgerKeysTest.norAStreamOfAGroupThatDoesNotExist`.
