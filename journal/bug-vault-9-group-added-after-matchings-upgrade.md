# vault-9: `add-group oms` was allowed once matching alone was upgraded

Found by a model that tested the fixes to sites and recovery. The command succeeded while order management and the bus ran 0.5.0. No harm was seen.

**Cause.** It asked only the kind of group that the new one would exchange messages with.

**Fix.** It asks every group.

**Cost.** Every group needs a leader for the command to start.

**Test.** `UpgradeGateTest.noGroupIsAdded*`.
