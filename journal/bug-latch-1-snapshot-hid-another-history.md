# latch-1: a snapshot hid from the keeper that its ledger had another history

Found by a model that tested the fix of [attic-3](bug-attic-3-promotion-joined-two-histories.md). The survivor took a snapshot before the keeper's new copy. After a promotion, a finished day again closed below zero.

**Cause.** Changes that ended before the copy's start counted as agreeing with it. Only a failed copy from the serving ledgers kept the trades out, so those were posted as soon as the ledgers fell silent.

**Fix.** Until every stream of changes ends on the copy, the keeper only fetches changes from the serving ledgers, and posts nothing else. A stopped keeper's replay does the same.

**Cost.** A new keeper copies the history of changes before the trades and requests, instead of beside them.

**Test.** The second case of `ForcedWithAStandbyTest.aLedgerWithChanges*`.
