# anvil-1: a forced admission ignored the trades in the standby's ledger

Found by a model that tested the operator's tools. One host of three was down during a trade, and the other two lost their disks. The standby's ledger had the trade. All three groups were admitted with no line of loss,
and the next trade got its ID. `status` then advised emptying the standby's ledger, the last place that had it.

**Cause.** `Survivor` read the standby's ledger only for changes, and only for order management.

**Fix.** It is a witness like any ledger, for matching too: its trades, and its record of requests, which also shows orders that only rest. A running keeper now answers questions about that record. The refusal names a promotion as a way out.

I first meant to compare with all the positions of the keeper's copy. But those include logons and settings on their way between the groups, which a survivor may lack, and only a leader can tell those from orders.

**Cost.** `force-admission` of matching now needs the keeper, or `--without-standby`.

**Test.** `ForcedTogetherTest`: `aTradeThatOnlyTheStandbyHasIsNotGivenUp` and `aRestingOrderThatOnlyTheStandbyHasIsNotGivenUp`.
