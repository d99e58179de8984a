# crate-6: a site that 0.5.0 had promoted vouched for the old one

Found by a model that tested the operator's tools. The old site started on the new release with its old file, in reach of the promoted site, which ran 0.5.0. It confirmed a deposit and accepted an order.

**Cause.** A node of 0.5.0 sends no count of promotions, which was read as zero. For the same reason, its leaders could not vouch for an upgraded replica of their own, promoted site (crate-7).

**Fix.** The status carries the count plus one, so zero means unknown. Such a node is judged as 0.5.0 did: a later generation at the other site means a promotion.
Its leader vouches only if it is in no later generation, and its keeper only if it is at the other site. To let no such node vouch would stop every rolling upgrade.

**Cost.** None.

**Test.** `SiteReturnTest.itYieldsToOneThatRunsThePreviousRelease*`.
With only the fix of crate-7 undone, so that no node without a count vouched at a promoted site, it failed at its last step: the upgraded bus never led.
