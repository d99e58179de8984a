# moves-6: `requests` refuses an account that a restore has lost

Found by a model that tested the standby site and the record of requests. Open: no fix has been tried.

**To stage it.** Take a backup, add account 12 and send a request from it. Run `down`, `restore --accept-data-loss` and `up`. `requests --account 12` exits with 2, "there is no account 12", although its rows are recorded.

**Cause.** `RequestCommands.Print.sources` needs `holderOf` to succeed.
