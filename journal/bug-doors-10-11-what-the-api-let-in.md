# Three calls that the API did not refuse properly (doors-10, doors-11)

**Found by** models that tested the clients and connectors. The last was only a lead, until its test showed it.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A trade key read its account while a broker held that | Only revocations were checked | Order management is asked, and the call gets 403 | `DropCopyTest.itWorksForABrokersAccount...` |
| With `Expect: 100-continue`, a 413 had no body | Netty answers that header by itself | The API's own error replaces its refusals | `ApiPortTest.whatIsTooLarge...` |
| The bytes C1 A1 in a transfer's ID were read as `a`, so it could pass for an earlier transfer | The JSON parser takes overlong UTF-8 | A body that is not strict UTF-8 gets 400 | `ApiPortTest.anOverlongForm...` |

**Cost.** One more query of order management for each call with a trade key. A program that read a brokered account with its trade key needs a watch key.
