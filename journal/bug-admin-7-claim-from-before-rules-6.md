# A restore forgot a broker's claim from before rules 6

Found by a model that tested the operator's tools. A broker first logged on after the backup for an upgrade, under rules 5. After the upgrade and a restore, the account's trade key could trade.

**Cause.** A restore finds claims in the history and the changes stream, and only rules 6 write them there.

**Fix.** The start of rules 6 restates every claim. A restore of a venue that never started them still forgets a claim that its backup lacks.

**Test.** `BrokerLoginsTest.theSixthRulesRestateEarlierClaims`.
