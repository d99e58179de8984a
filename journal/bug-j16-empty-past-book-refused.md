# J16: an empty past book was refused because another symbol had moved

Listed as a cost by the model that fixed [the past book of a relisted symbol](bug-past-book-of-a-relisted-symbol.md).

**How it showed.** After `change-tick` of `I1`, `book I2 --at` an earlier time failed, and said that `I2` might have been `RETIRED.1`.

**Cause.** The command suspected every renamed instrument, although order management has since come to record who took each symbol.

**Fix.** It leaves out those whose symbol is known to have gone to another instrument.

One that was renamed before rules 5 has no such record. That was thought to leave the bug open for it, but from reading it does not: a suspect is named only if its own book had orders at the time,
and it was retired before the record of requests began. Dropping the suspicion would be wrong, since a first group that is given back its lost listings does not learn who took their symbols.

**Test.** `PastSymbolTest`, on real processes, failed without the fix.
