# J16: an empty past book was refused because another symbol had moved

Listed as a cost by the model that fixed [the past book of a relisted symbol](bug-past-book-of-a-relisted-symbol.md).

**How it showed.** After `change-tick` of `I1`, `book I2 --at` an earlier time failed, and said that `I2` might have been `RETIRED.1`.

**Cause.** The command suspected every renamed instrument, although order management has since come to record who took each symbol.

**Fix.** It leaves out those whose symbol is known to have gone to another instrument. One that was renamed before rules 5 has no such record, and is still suspected.

**Test.** `PastSymbolTest`, on real processes, failed without the fix.
