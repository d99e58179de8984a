# J3: a group that could not commit kept its traders' quotes in the book

[An earlier fix](bug-x9-lost-groups-quotes-are-hit.md) left this open, and a model listed it from there. In the simulator, an order-management leader whose followers' disks hung kept probing matching.
It could log no disconnect, and matching never counted it as silent.

**Fix.** A leader that has committed none of its commands for a second, although one has waited that long or its log has no room, stops probing other groups (`Proposer.isStalled`).
Matching's 15 s then run as for a dead group. It needs no new message or rules, so it also works with a matching group of 0.5.0. A backlog is no stall, since entries keep committing.

**Left.** The 15 s themselves, which the manual promises.

**Test.** `SilentGroupTest.theQuotesGoIfTheirGroupStillCallsButCannotCommit`.

**Cost.** One stored time for each committed command.
