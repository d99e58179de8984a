# A survivor that lacked only a change of fees was refused

Found by a model that tested the operator's tools. 0.5.0 admitted it.

**Cause.** Since [settings have one owner](settings-have-one-owner.md), each goes through matching, and a survivor that lacks a message which matching has is refused.

**Fix.** A group whose leader has logged that it is the only one sends matching no changed settings. A group that is added later gets them from `setup`, before it has accounts.

**Still open** with several order-management groups, and so is 1.23 (a lost halt or logon). Two ways were weighed, and neither was built:

- Send fees, limits and sizes by the command alone. A command that dies would again leave groups charging different fees, which is worse than this refusal.
- Let the survivor go on from matching's tail, as it does for the changes stream. Matching would have to prove that the missing messages held no order, and the survivor
  would have to take receipts for messages that it never sent, some of them trimmed. This would close 1.23 too. There was no time to test it.

**Tests.** `LostSettingsTest.aSoleGroupsSurvivorCanDoWithoutItsLastSettings`; `soCanASurvivorOfTheFirstOfTwoGroups` is expected to fail.
