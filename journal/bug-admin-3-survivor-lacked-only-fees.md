# A survivor that lacked only a change of fees was refused

Found by a model that tested the operator's tools. 0.5.0 admitted it.

**Cause.** Since [settings have one owner](settings-have-one-owner.md), each goes through matching, and a survivor that lacks a message which matching has is refused.

**Fix.** A group whose leader has logged that it is the only one sends matching no changed settings. A group that is added later gets them from `setup`, before it has accounts.

With several groups, the survivor [goes on after the lost messages](survivor-goes-on-after-directives.md). So does a survivor of `oms-2` that lacks only what it was told of them.

**Still open.** With several order-management groups, a survivor of *matching* that lacks only a setting is refused. No fix was tried. It would have to go on after sequences and receipts that it never wrote.
`LostDirectivesTest.soIsASurvivorOfMatching*` is expected to fail.

**Tests.** `LostSettingsTest.aSoleGroupsSurvivorCanDoWithoutItsLastSettings`, `soCanASurvivorOfTheFirstOfTwoGroups` and `aSurvivorOfTheSecond*`; `LostDirectivesTest`.
