# A revoked watch key got later reports (edge-5)

**Found by** a model that tested the clients and connectors.

**How it showed.** With its gateway paused during `revoke`, a watcher got every fill made after the command had returned.

**Cause.** The revocation's report names no serial. The session asked whether it was meant, and went on delivering until the answer.

**Fix.** Delivery waits while such a question is open. A watcher whose key stands then catches up from the stream.

**Test.** `TraderPortTest.aWatcherGetsNothingFromAfterItsOwnKeysRevocation`.

**Cost.** An account's other watchers pause for one query and perhaps a scan.

**Not chosen.** Naming the serial in the report would need new rules, and would not cover a venue that is being upgraded.
