# A group could be added in the middle of the upgrade to rules 6

Found by a model that read the code.

**How it showed.** `add-group` succeeded beside a gateway and a ledger of 0.5.0. A new group starts the newest rules at once, so it passed by the gate at which every other group waits for its readers.

**Cause.** The command's own check still asked for rules 5, and only for order management.

**Fix.** It asks for this release's rules, for every kind of group.

**Test.** `UpgradeGateTest.newRulesWaitForEveryReader*`.
