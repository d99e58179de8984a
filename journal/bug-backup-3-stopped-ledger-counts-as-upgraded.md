# A ledger that was down counted as upgraded, and lost trades with fees

Found by a model that tested upgrades. It left a ledger of 0.4.0 stopped, upgraded the rest and ran `fees`, which exited with 0. The ledger came back on 0.4.0,
stored a trade without its fees, confirmed it, and then called the row damaged. The bus had trimmed the trade.

**Cause.** Each command guarded its own feature, by asking the ledgers that were `serving`. Silence passed for consent. Nothing at all stopped a process that went back to its old release afterwards.

**Fix.** One gate, in two halves.

- A leader starts newer rules only once every member, and every gateway, ledger, feed, API and standby keeper in its file, has *said* that it knows them (`RulesSurvey`). `rules --start` demands the same.
  So "these rules have started" is the logged fact that every reader was seen upgraded, and the commands' question to the ledgers is deleted.
- A replica turns away such a node if it knows less than the rules in force, at its hello and at the entry that starts them, before any of their output can be read (`OutdatedNodes`).
  A node's hello now offers the number of its rules as its newest version. Servers of 0.5.0 already choose a lower one.

Nodes and admins of 0.4.0 are refused at the hello, which deletes most of the recognition of old programs by the lengths of their messages.

| Option that lost | Why |
| --- | --- |
| Only the refusal | A ledger on Kafka reads trades without a replica. And `restart` without names takes replicas first, so running gateways would be cut off |
| Only the survey | A leader's file may lack a node, and a host can boot into its old release |
| Wait only for nodes that answer | That is the bug |
| Take the evidence from the links that callers have open | Not every reader calls every group's leader |
| Start rules 5 at once, since 0.4.0 is refused | Its ledger, on Kafka, would again be unasked. Data of 0.4.0 therefore waits under rules 4, as data of 0.5.0 does under rules 5 |
| Refuse version 2 of the link for read keys too | The manual's own example offers only that |

**Wrong guess.** The first refusal ran past the 170 characters that a handshake's frame holds, and lost the end of the upgrade step. The test that asked for the whole step showed it.

**Cost.** A node that is down holds the new rules back, and with them the fixes that need them. `rules` and the leader's log name it. A cluster of 0.4.0 now upgrades with a stop, or by way of 0.5.0.
While it waits, a gateway of 0.5.0 logs each leader's question as a malformed message.

**Left.** A ledger on Kafka that goes back to an older release *after* the new rules have started is refused by the replicas, but not by Kafka.

**Tests.** `UpgradeGateTest` runs the real nodes of 0.4.0 and 0.5.0. `OldReleaseRefusedTest` and `HandshakeTest` have the refusals.
The tester's script can no longer be staged, since it waits for rules 5 while the ledger is down.
