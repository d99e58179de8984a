# 1.23: a survivor that lacked only a halt or a logon was refused

Found by a model that tested the recovery guide.

**How it showed.** `force-admission` refused a survivor of order management that lacked only a halt, or a cancel-on-disconnect logon to an account with an older order. That left a restore, which loses more.

**Cause.** Both [send matching a directive](states-in-matching.md), which takes an ID of the orders stream. The survivor would have given that ID to another message.

**Fix.** It [goes on after such messages](survivor-goes-on-after-directives.md). The halt stays in force, since matching owns it.

**Tests.** `LostSettingsTest.aSurvivorCanDoWithout*`, which replace two expected failures that only counted messages, and `LostDirectivesTest` with real processes.
