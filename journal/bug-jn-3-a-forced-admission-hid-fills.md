# JN-3: a forced admission lost a fill unnamed, and gave its trade ID again

Suspected in [the trial of fills without the bus](trial-tdepth.md), and shown by a model that tested the operator's tools. In a bus outage two traders got a fill. Order management and matching then lost the
members that had it, and both survivors were admitted with "holds every order, result and trade". The ledgers' record of requests had the fill. The next trade was `1-1-1` again.

**Cause.** Since fills stopped waiting for the bus, the record of requests can be the only place outside the two groups that shows one. `Witnesses` asked the ledgers only for their trades and changes.

**Fix.** `RecordTail` reads the parts of each ledger's record that go beyond what a compared member has applied, and finds each matching group's last result and last accepted sequence. A rehearsal now also gives matching's sequence.
A survivor of matching must reach both. A survivor of order management is refused if no member of a leaderless matching group does; what a member has is compared through the streams, as before.
A gateway's lost reports are no longer called logons or refusals without a condition.

| Option | Why not |
| --- | --- |
| Refuse whenever the record goes beyond the survivor | Refusals and censuses are in it too, and a survivor may lack those |
| Refuse matching whenever the record has results that order management lacks | Matching may have them all, and order management would only read them again |
| Have gateways note each fill's result ID | Binary sessions pass reports on without decoding them, so it would cost every fill |

**Left.** A fill that no ledger had recorded when both groups were lost is seen only as a gateway's lost reports, and its ID can come again. Rows have no checksums, so a survivor of matching whose uncommitted entries give other results
under the recorded IDs passes, if no member of order management and no ledger's trades show the true ones.

**Cost.** The command reads up to a few parts of the record from each ledger. A record that cannot be read counts as a silent ledger.

**Test.** `ForcedTogetherTest`: `aFillThatOnlyTheRecordOfRequestsHasIsNotGivenUp`, and `aRefusalIsGivenUp` for the other side.

**Also.** Nodes of 0.7.0 cannot apply [the entry that starts a life](start-of-a-life.md), and would stop on it. So the command refuses while a running member or the keeper is one (`SurvivorTest.aMemberThatCannotApplyTheNewLifeIsUpgradedFirst`).
