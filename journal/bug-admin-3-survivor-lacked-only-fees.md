# A survivor that lacked only a change of fees was refused

Found by a model that tested the operator's tools. 0.5.0 admitted it.

**Cause.** Since [settings have one owner](settings-have-one-owner.md), each goes through matching, and a survivor that lacks a message which matching has is refused.

**Fix.** A group whose leader has logged that it is the only one sends matching no changed settings. A group that is added later gets them from `setup`, before it has accounts.

With several groups, the survivor [goes on after the lost messages](survivor-goes-on-after-directives.md). So does a survivor of `oms-2` that lacks only what it was told of them.

**A survivor of matching** was still refused. Under rules 6, order management now remembers its latest run of receipts that concern only *questions*: settings, greetings and questions about the time (`IdleReceipts`).
If the survivor's receipts end within that run, with the same checksum, it goes on after them and their sequences. It then tells the group, which sends all its settings again.
Keeping only the place of the last real order would not do, since the survivor may have matched that order in entries that were never committed.

A survivor of matching that lacks a halt or a resume stays refused: matching owns the states, and has acted on them.

**Cost.** Two comparisons for each receipt, and up to 8,192 rows for each matching group. An order's latency was not measured.

**Tests.** `LostSettingsTest.aSoleGroupsSurvivorCanDoWithoutItsLastSettings`, `soCanASurvivorOfTheFirstOfTwoGroups`, `aSurvivorOfTheSecond*` and `aSurvivorOfMatching*`; `LostDirectivesTest`.
The first was seen to fail if a sole group sends its settings to matching.
