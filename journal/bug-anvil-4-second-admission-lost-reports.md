# anvil-4: after a second forced admission, a trader that lacked nothing was told `reports_lost`

Found by a model that tested the operator's tools, after another had seen three traders with wrong books after two admissions. Those ignored snapshots, so this explains what was seen: the trader got a snapshot in place of its fill.
The search for a cause without that warning found [admission-1](bug-admission-1-a-deposed-survivor-repeated-a-fill.md).

**Cause.** An account had one last sure report. After a clean resumption it stays, for other programs that may hold reports which the first admission lost. The second admission then judged the client that had resumed by that old mark too.

**Open.** An admission should give the last client a mark of its own, while others keep the old one. That needs a feature of the rules, and is not built.

That would not help a WebSocket logon without `client`, which is a new program each time. Nothing shows whether its report 2 is from before the first admission or after it, so it is told of a loss once, with or without a second admission. The finder's script is such a trader.

**Test.** `DoubtedReportsTest.theLastClientIsJudgedByTheLatestAdmission`, which is expected to fail.
