# desk-10: a second restore forgot a broker's claim that the first had kept

Found by a model that tested the operator's tools. A broker first logged on while the bus was down. After two restores of one backup, the account's trade key could trade.

**Cause.** A restore finds claims in the history and the changes stream. A claim that it keeps went into neither.

**Fix.** Under rules 6 the first leader publishes it like a new claim. The first fix wrote it only to the history, where it was lost with order management's folders.

**Cost.** One change for each claim that is kept.

**Test.** `BrokerLoginsTest.aClaimThatARecoveryKeepsIsPublishedOnceForTheNext`.
