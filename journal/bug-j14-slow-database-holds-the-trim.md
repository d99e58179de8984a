# J14: a very slow database holds the trim

**Open, but narrower than it was listed** by the model that fixed [L19](bug-l19-slow-commits-never-count.md).

**What does not show.** A PostgreSQL that needs 2.5 s for a query in every transaction does count as a copy. A sighting is dated just before its commit, and so after its reads.
`PostgresTest.soIsOneThatTakesOverTwoSecondsToReadARow` passes with no change.

**What does.** If even the commit of a read takes over 2 s, as on a very slow link, every sighting is too old when it arrives. Nothing is lost, but the bus keeps its messages.

**No fix was tried.** The 2 s must stay well inside the bus's trim margin.

**Test.** `PostingTest`, expected to fail. It gives the ledger such a sighting, and has no slow link.
