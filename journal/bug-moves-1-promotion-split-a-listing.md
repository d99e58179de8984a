# moves-1: a promotion kept in oms-2 a listing or a fee that oms-1 had lost

Found by a model that tested the fixes to the standby site.

**How it showed.** The keeper heard nothing from `oms-1` in the last second before a disaster, while an instrument was listed. After the promotion its number went to another pair, and one fill took SOL from the seller and gave the buyer ETH.

**Cause.** The keeper's cut orders the groups by their streams, but listings and settings also travel by command. The fixes for [admin-4](bug-admin-4-lost-fees-stayed-in-oms-2.md) and
[admin-5](bug-admin-5-instrument-number-used-twice.md) covered only forced admissions.

**Fix.** Every recovery renumbers the settings, which is also what makes a command ask the other groups for lost listings first.

**Test.** `LostSettingsTest.aRecoveryReplacesSettingsThatOnlyTheSecondGroupKept`.
