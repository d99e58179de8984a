# moves-6: `requests` refused an account that a restore has lost

Found by a model that tested the standby site and the record of requests.

**To stage it.** Take a backup, add account 12 and send a request from it. Run `down`, `restore --accept-data-loss` and `up`. `requests --account 12` exited with 2, "there is no account 12", although its rows are recorded.

**Cause.** `RequestCommands.Print.sources` needed `holderOf` to succeed.

**Fix.** If no group has the account, the command reads every group's earlier lives, as it does for an account that has moved. It refuses only if they have no row of it in the range.

**Test.** `RecordedRequestsTest.anAccountThatARestoreMovedKeepsItsRequests`.
