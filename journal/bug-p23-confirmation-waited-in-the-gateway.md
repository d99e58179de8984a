# A FIX firm that read everything was closed as a slow reader

Found by a model that tested FIX on real processes, also with a stock QuickFIX/J. A firm sent 70,000 orders and a status request for each, and answered every TestRequest at once.
It was closed with "nothing was read for 30 s", and cancel-on-disconnect took all its orders.

**Cause.** Its reports waited at 65,536 unconfirmed messages. Its confirmations were behind its status requests, which the gateway reads at 1,000 a second. That wait counted as the firm's stall.

**Fix.** Time does not count while the firm's messages wait in the gateway, unless they wait because the firm does not read. The count only stands still.
Starting it again would keep [a firm that never confirms](bug-p21-firm-that-never-confirms.md) for as long as any message waited now and then.

**Test.** `TraderPortTest.theTimeThatAConfirmationMayWaitInTheGatewayIsNoStall`.
