# The API's status gave the wrong advice on retrying (hinge-1, hinge-3)

Found by a model that tested the clients and connectors.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| hinge-1 | During a rotation, `POST /v1/keys` with an admin key of the old secret got 503 for ever | Every failure of a replica counted as an outage | That refusal is 403 |
| hinge-3 | While the bus was away, `POST /v1/busts` of a real trade got 400 | A trade that no ledger had was taken never to have happened | It is 400 only if matching has had no such result, or every group has settled it and the ledgers have all their trades. Otherwise it waits, and then says 503 |

Comparing the ledgers with order management alone would not do, since the result reaches that over the bus too.

**Cost.** None for a trade that is found at once.

**Test.** `ApiOutageTest.theBackOfficeIsToldToSendAgainOnlyWhatMayYetSucceed`.
With hinge-1's fix taken out of `AdminCalls`, it gets 503 for 403 and fails.
