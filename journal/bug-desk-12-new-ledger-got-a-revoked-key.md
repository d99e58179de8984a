# desk-12: `add-ledger` gave the new ledger a revoked key

Found by a model that tested the operator's tools. A ledger was removed and its key revoked. Its successor got the same name and key, and posted nothing. Feeds and APIs share the code.

**Cause.** A new node's key always had serial 1.

**Fix.** It takes the serial after the one in `secrets/nodes/NAME.access`. That file may have been deleted, so it also goes beyond those that `oms-1` has revoked, if the venue runs.

**Cost.** The command asks for the cluster's status.

**Tests.** `LeftBehindTest.aLedgerThatTakesARemovedOnesNameGetsAnotherKey`, `SuccessorLedgerTest`.
