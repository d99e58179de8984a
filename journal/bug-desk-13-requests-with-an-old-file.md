# desk-13: `requests` printed no rows if the file lacked the account's group

Found by a model that tested the operator's tools.

**How it showed.** With a cluster file from before `add-group`, it exited with 0, and warned only that the latest requests might be missing.

**Cause.** It took that refusal for order management being away.

**Fix.** Before it reads without order management, it makes the check that `statement` makes.

**Cost.** Up to 2 s more while order management is away.

**Test.** `RecordedRequestsTest.aFileThatLacksTheAccountsGroupIsRefused`.
