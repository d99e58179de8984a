# After a forced admission of oms-1, oms-2 kept charging a lost rate

Found by a model that tested the operator's tools. The lost change had reached `oms-2` by its command while matching was down. A later `fees` exited with 0 and changed nothing there.

**Cause.** The survivor gave the next change the lost one's version, and a group keeps the highest.

**Fix.** Versions go on from where report numbers do, which leap at each forced admission and restore. Each forced admission, restore or promotion renumbers all of `oms-1`'s settings and sends them through matching, which replaces the lost ones in every group.
A group writes no history for settings that it already has. A delisting is never undone: [it goes back to oms-1](bug-admin-5-instrument-number-used-twice.md).

**What failed.** The survivor first sent all its settings to matching, so that the others followed unaided ("Restate the settings after a forced admission"). `RecoveryChainTest` then failed: a second survivor lacked
those messages, and was refused, as in [admin-3](bug-admin-3-survivor-lacked-only-fees.md).

For a while the groups therefore differed until `setup`. The settings are sent again now that a survivor [may lack them](survivor-goes-on-after-directives.md).

**Tests.** `LostSettingsTest.aRecoveryReplaces*` and `LostDirectivesTest`.
