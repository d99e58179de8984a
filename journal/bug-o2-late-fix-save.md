# A late copy of a save took a FIX session back in time

Found by a model that tested real processes under partitions. A leader was cut off with a save on its way, and later led again. TCP delivered the save.
At the next logon the session's numbers had gone back, or a filled order was Pending New.

**Cause.** A save was checked only against the session's token, which was still live. See also [O1](bug-o1-late-copy-undoes-a-setting.md).

**Fix.** A gateway numbers its saves. From rules 4 on, order management keeps each session's last number, and a save that is not above it stores nothing.
A save without a number is refused, and its session closed.

**Wrong first.** The first fix let older gateways go on saving, with only the node's guard against late copies, so that FIX would work during an upgrade.
But gateways are upgraded first, and rules 4 start only after the last replica. A gateway that has been left out now logs that it must be upgraded.

**Tests.** In `LateCallsTest`: `aSaveThatIsNoNewerThanTheSessionsLastDoesNothing`, `aCopyOfAnOlderGatewaysSaveUndoesNothing` and `anOlderGatewaySavesUntilTheFourthRulesStart`.

**Cost.** A few bytes a save, and one row for each account that has saved. A gateway of 0.3.0 or earlier serves no FIX under rules 4.
