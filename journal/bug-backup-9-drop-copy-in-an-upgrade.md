# A drop copy that logged on during an upgrade never got new or refused orders

Found by a model that tested upgrades. A watcher logged on while order management was still under rules 4. Its session stayed up, and after the upgrade it got only cancels and fills.

**Cause.** `Watch` asked the group to describe the account's orders, and went on whatever the answer was. Rules 4 refuse that call, and it was never repeated.

**Fix.** A refusal closes the logon as `unavailable`, as it does a broker's. The client tries again, and gets a whole session once the rules have started.

**Test.** `UpgradeGateTest.whatNeedsNewerRulesIsRefusedWhileALedgerOf040IsDown`.

**Cost.** No watcher is served under rules 4. Release 0.4.0 had no watch keys.
