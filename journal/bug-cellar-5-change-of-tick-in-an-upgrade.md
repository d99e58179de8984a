# `change-tick` in an upgrade was half done, and could not be repeated (cellar-5)

**Found by** a model that tested the operator's tools.

**How it showed.** `oms-1` and matching had rules 6, and `oms-2` ran 0.5.0. `change-tick` failed with "the symbol is taken", and so did its repeat, `setup` and `up`.

**Cause.** The older group takes no copy of settings, so it never got the delisting that frees the symbol. The copy of listings ignored that.

**Fix.** Such a group is sent the delisting, sizes, band, phase and halt as ordinary changes, which 0.5.0 knows.

**Not chosen.** Refusing the command until every group is upgraded would make it wait for a group that is away.

**Test.** `InterruptedCommandsTest.aChangeOfTickReachesAGroupUnderOlderRules`.

**Cost.** As in 0.5.0, the older group has the new listing for a moment before its sizes.
