# A restore forgot a broker's claim from before rules 6

Found by a model that tested the operator's tools. A broker first logged on after the backup for an upgrade, under rules 5. After the upgrade and a restore, the account's trade key could trade.

**Cause.** A restore finds claims in the history and the changes stream, and only rules 6 write them there.

**Fix.** The start of rules 6 restates every claim. That left venues which never started them. So a restore now asks order management for its claims, instead of searching its history, and names those that the backup lacks.
Under rules 5 only the group's own folders have a claim, so it is lost with them.

**Cost.** One more query.

**Tests.** `BrokerLoginsTest.theSixthRulesRestateEarlierClaims`, `RecoveredClaimsTest.aRestore*`.
