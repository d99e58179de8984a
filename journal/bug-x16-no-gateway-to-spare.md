# Too few gateways to lose one

Found by a model that killed one of the three gateways that `up --accounts 40000` made on 15 cores. The other two would each have needed 20,000 sockets, which was their whole limit.

**Fix.** `Layout` makes one gateway for each 14,000 accounts, and one more.

**Test.** `LayoutTest.theAccountsAskedForCanAllConnectAfterAGatewayIsLost`, which failed before the change.
