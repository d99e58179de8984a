# While any group was down, no trade could be busted, and no book cleared, banded or auctioned

Found by a model that tested the core. With `matching-2` down, `bust`, `cancel-book`, `bands` and `auction` for instruments of `matching-1` waited 20 s and failed. So did `revoke` for a watch or broker key.

**Cause.** Each first asked every group's leader whether it had started rules 5, even in a cluster that had never run an earlier release.

**Fix.** The question is deleted. Order management already refuses each of these changes until it, and the matching groups that it has heard from, have those rules.
[Their start waits for the ledgers](bug-backup-3-stopped-ledger-counts-as-upgraded.md), which was the part that only the commands checked.

**Tests.** `HaltBesideALostGroupTest.aMatchingGroupThatIsDown...`. `UpgradeGateTest` has the refusal of `fees` during an upgrade.

**Cost.** Sent to a running cluster of 0.4.0, which this release refuses anyway, these commands now time out, where they gave the upgrade step. `UpgradedVenueTest` lost the line that expected it of `bust`.
