# A watcher that was sent away ended its trader's session, and nobody was told

Found by a model that tested the gateway. A program gave its trade key and its watch key the same token. When the watcher was sent away, the trader's cancels at another gateway were dropped without an answer.

**Cause.** The needless logout of [gateway-1](bug-gateway-1-watchers-sent-away.md) named the watcher's token. Order management ends whichever live session has it, and reports nothing, since it takes the connection to be gone.

**Fix.** That logout is gone. Reading for the same kind found a second case: a trader that was sent away could log on at the same loop with its old token, which passed for a repeated login, and the
delayed logout then ended it. The token now counts as taken until its logout. At another loop, such a login is refused by a report that closes both connections.

We did not have order management report every disconnect. A gateway logs a leaving trader out before its last answers have come, and one of 0.5.0 would close on that report and lose them.

**Test.** `SlowGatewayTest.aWatcherThatIsSentAwayLeavesTheTraderWithItsTokenAlone` and `theTokenOfATraderThatWasSentAwayGetsInNoMore`.

**Cost.** None.
