# M11: an `add-group` that failed made every later `up` fail

Suspected by a model that tested the operator's tools.

**How it shows.** A group holds more than half of an asset's possible supply, and `add-group oms` is run. The setup cannot lower its cap, and fails at that step ever after.

**Cause.** The group was written into the file, from which none can be removed, before anything had asked whether the old ones fit their smaller shares. The same holds
for their shares of matching's memory, where nothing failed, and matching could be given more orders than it has room for.

**Fix.** `add-group oms` first compares each group's deposits and open orders with its share to come, and changes nothing if they do not fit. Deposits that
arrive in the seconds between that and the setup can still stop the setup, until enough is withdrawn.

Orders can arrive in between too, for as long as it takes to set up separate hosts. A model that checked this fix placed them, and the setup then gave the new group its whole
share besides. The setup now looks again once the logs have the smaller shares, after which a group that fits cannot outgrow its own. Until each fits, `setup` and `up` fail and
say why, the old groups trade, and the new one can have no accounts.

**Wrong guess.** That a failed `add-group` leaves the supply caps lowered. By the code, only the setup lowers them, and by then the group is in the file for good.

**Tests.** `GrowthTest.aGroupThatCannotBeAddedLeavesTheFileAloneAndUpFailsBesideAStuckStream`, for the supply. `aNewGroupGetsNoAccountsWhileOrdersThatCameAfterTheCheckTakeItsShare`, for the setup.
The first check of open orders has no test.
