# desk-12: `add-ledger` gave the new ledger a revoked key

Found by a model that tested the operator's tools. A ledger was removed and its key revoked. Its successor got the same name and key, and posted nothing. Feeds and APIs share the code.

**Cause.** A new node's key always had serial 1.

**Fix.** It takes the serial after the one in `secrets/nodes/NAME.access`. If an operator has deleted that file, the serial is 1 again, and the key must be rotated.

**Test.** `LeftBehindTest.aLedgerThatTakesARemovedOnesNameGetsAnotherKey`.
