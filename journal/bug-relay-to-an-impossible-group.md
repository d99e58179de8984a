# A relay to a group that cannot exist stopped matching

**Fixed.** Found by a model that ran matching's tests. It is in no release.

**How it showed.** `MatchingMachineTest.garbageKeepsItsSequenceNumbersAndHarmsNoBook` threw `word 256 of 256`. No sound order-management group sends such bytes.

**Cause.** The new `Directive.Relay` used a group's number as an index without a check.

**Fix.** Matching passes over a relay to a number outside 1 to 255. It costs two comparisons for each relay.
