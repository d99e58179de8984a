# D21: one ledger's key could release the trim

The manual listed it among what an intruder at a ledger can do. A model reproduced it in the simulator.

**How it showed.** With one ledger's key, a caller could commit or retire every ledger's cursor on the bus, and release the `requests` stream to its end. Both were then trimmed, whatever the other ledgers had.

**Cause.** Only the ledgers counted a majority. The bus and order management took any one ledger's word, because the living must be able to move a dead ledger's cursor.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| The bus trims at the majority's cursor, after a grace of its own | Cursors only rise, so it would count a copy that has been lost since. It cannot tell that two databases share a server. Ledgers of 0.5.0 would be refused, and Kafka would need a second way |
| Let any ledger move any cursor, up to the majority's | One key could still cut another ledger's grace short |
| **Count keys where the trim is decided** | Honest ledgers already send the same calls, so they do not change, and no entry is applied differently |

**Fix.** A ledger's key registers and moves only its own cursor, on trades and changes, and that only while enough ledgers have cursors to make a majority. It retires none but the shared one of 0.1.0.
Its commit of another ledger's cursor is a vote, and the bus's leader logs only what a majority has asked for (`LedgerCommits`). The leader of order management counts `ReleaseRequests` in the same way.
`LedgerQuorum` is the one place that says how many are needed. The ledgers still count separate databases and wait 10 s before they vote.

**Test.** The four cases of `LedgerKeysTest` failed without the fix.

**Cost.** A release waits for the second ledger's call, which is up to 200 ms. Votes are not replicated, so a new leader waits for them again: at once on the bus, and at most a minute for an idle `requests` stream.
On Kafka a ledger has the cluster's rights at the brokers, so there it can still move the cursors.
