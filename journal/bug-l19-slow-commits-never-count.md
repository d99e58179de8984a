# L19: a PostgreSQL with slow commits never counted as a copy

Found by a model that read the fix for [X4](bug-x4-unsynced-behind-a-pooler.md).

**Cause.** A copy counts for 2 s from just before the commit that showed it. While trades flow, every step ends with a write. If that took over 2 s, the copy was too old on arrival,
and the bus kept everything with no note.

**Fix.** Once the last sighting is a second old, the ledger reads the cursor on a connection of its own. A read waits for no commit. This needs no change to what ledgers tell each other,
and covers a slow SQLite file too. The connection is opened only when it is first needed.

| Option that lost | Why |
| --- | --- |
| Count from the commit's end, and send the copy's age | Two slow servers would each count for 2 s of every commit, and perhaps never at the same time |
| Read the cursor again after a slow commit | The same |
| Let the 2 s grow with the commit's time | They must stay well inside the bus's trim margin |

That left a database that needs over 2 s for any answer: [J14](bug-j14-slow-database-holds-the-trim.md).

**Test.** `PostgresTest.aServerWhoseCommitsAreAllSlowIsStillACopy`, with a deferred trigger that sleeps, was seen to fail before.
