# `restore --bus-lost` took a file from before `add-group`

Found by a model that tested the operator's tools on real processes. The restore named neither `oms-2` nor its deposit and trade. A finished day's statement then lacked a fill, with exit 0.

**Cause.** Only the bus was asked which groups there are.

**Fix.** The file is refused if order management's log, or the database of a stopped ledger, has a group that it lacks.

**Test.** `RestoreTest.aGroupThatIsAddedAgainPublishesNoIdASecondTime`, which used to expect that restore to succeed. It now expects both refusals, and then restores with order management's folder lost and the ledger's away.
