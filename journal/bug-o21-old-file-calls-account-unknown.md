# A gateway with an old file called a new group's account unknown

Found by a model that read the gateway, and shown in the simulator. After `add-group oms`, a trader that failed over to a gateway whose host still had the old file
got `unknown_account`, on which a client ends for good.

**Cause.** The gateway asked the groups in its file, and took their silence about the account for the venue's.

**Fix.** Before it refuses, it asks `oms-1` how many groups the log knows. If there are more, it closes the connection as `unavailable` and names the group, so the client tries another gateway.

**Test.** `GatewayTest.aGatewayWhoseFileLacksAGroupSendsItsTradersOn`.

**Cost.** One more query for a logon that is refused.
