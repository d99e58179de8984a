# desk-9: after a switchover, `add-ledger` and `add-feed` failed

Found by a model that tested the operator's tools. They exited with "there is already a node named ledger-1". `add-api` shares the code.

**Cause.** They sought a free name among the serving site's nodes only.

**Fix.** They look at both sites.

**Test.** The end of `UnpostedEntriesTest`. Without the fix, `add-ledger` fails there with those words. `add-feed` passed, since the first site had no feed. It now has one, and that step fails too.
