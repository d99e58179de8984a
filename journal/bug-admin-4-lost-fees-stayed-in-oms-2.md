# After a forced admission of oms-1, oms-2 kept charging a lost rate

Found by a model that tested the operator's tools. The lost change had reached `oms-2` by its command while matching was down. A later `fees` exited with 0 and changed nothing there.

**Cause.** The survivor gave the next change the lost one's version, and a group keeps the highest.

**Fix.** Versions go on from where report numbers do, which leap at each forced admission and restore. A leap alone would leave the groups differing until the next change,
so the survivor also restates all its settings. A group writes no history for settings that it already has. A delisting is never undone: [it goes back to oms-1](bug-admin-5-instrument-number-used-twice.md).

**Cost.** With several groups, a forced admission sends matching one message for each instrument.

**Test.** `LostSettingsTest`.
