# J14: a very slow database held the trim

Listed as a limit by the model that fixed [L19](bug-l19-slow-commits-never-count.md).

**How it showed.** If even the commit of a read took over 2 s, as on a very slow link, the bus kept all its messages. A server that is only slow to run a query was never affected, since a sighting is dated after its reads.

**Cause.** Copies were taken to exist together only if each had been seen in the last 2 s. No sighting can be newer than a round trip.

**Fix.** A second proof, which needs no fresh sighting (`LateCopies`). Storages that each held an ID both before some moment and after it have held it together.
A ledger passes on a sighting that came late for up to 30 s, in a list that 0.5.0 ignores, and the moment lies that far back. The rule for quick servers is unchanged.

| Option that lost | Why |
| --- | --- |
| Count the 2 s from the answer | Two slow servers might never count at once, and a restarted one could count under both its names |
| Let the 2 s grow with the round trip | A ledger that was paused would vouch for a database that has been emptied since, and for IDs that no other had then |

**Cost.** With such a server the trim runs about a minute behind. If it loses its rows, it may have to take them from another ledger and not from the bus.

**Tests.** `PostgresTest.soIsOneWhoseEveryAnswerTakesOverTwoSeconds` has a real server behind a slow link. `PostingTest` checks the proof's limits.
