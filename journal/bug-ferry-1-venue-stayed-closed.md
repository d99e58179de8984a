# ferry-1: in a bus outage, a venue that has room again stays closed

Found by a model that tested bus outages on 0.7.0.

**How it showed.** The bus was away until `trades-1` had filled its budget. The operator raised the budget and restarted the nodes, as the runbook says. Every order was still refused as `cancel_only` until the bus was back.

**Cause.** The log held one level, the worse of the group's own pressure and the bus's. A new leader must not forget the bus's part before it has heard the bus, so it kept the whole level.

**Fix.** Under rules 8, `SetPressure` also says what the receiver last reported. A new leader keeps only that, and judges its own streams and disks afresh. The same goes for each matching group's level. Kafka never reports pressure.
The state holds the difference between the two, so a level from earlier rules counts as wholly the receiver's, as it did.

Dropping the inherited level after a second without an answer would need no new rules, but would take a bus that is full and silent for one that has room.

**Tests.** `PressureTest.soDoesItTakeBackWhatAnEarlierLeaderRaisedForTheGroupsOwnLackOfRoom` and `aNewLeaderKeepsThePressureOfABusThatItHasNotHeard`.
