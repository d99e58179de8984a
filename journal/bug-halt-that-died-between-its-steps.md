# A halt that died left admission closed and the books open

Noted by a model when states moved into matching, and listed as 2.15.

**Cause.** Only the command took a halt from its first step to its second.

**Fix.** A group that has closed its admission for a command asks matching itself after 12 s, which is longer than a live command waits. It asks as for a state that is passed on, so it undoes no resume that it has missed. Dropping the first step would have been simpler, but would cancel the orders in flight, which the manual lets trade.

**Tests.** `SharedSettingsTest.aHaltWhoseCommandDies*`, `InterruptedCommandsTest`.
