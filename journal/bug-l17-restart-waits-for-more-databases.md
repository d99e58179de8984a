# `restart` waited half an hour for a ledger that "cannot trim"

Reported by a model that tested the ledgers.

**Cause.** That note makes a ledger unready, and no waiting ends it.

**Fix.** If it is the ledger's only trouble, `restart` prints it and goes on. A ledger shows it only once it has caught up with the others.
Failing at once lost: when ledgers move off a shared server, the next restarts are the cure.

**Test.** The first `restart` in `LedgerTest`.
