# Resuming trades skipped some if the symbol had moved to another matching group (readers-2)

**Found by** a model that tested the feeds. It is what [1.26](bug-1.26-feed-trusted-any-after.md) left.

**How it showed.** While a subscriber was away, I1 was delisted and listed anew in matching-2. Resuming from its last `through` gave two of four trades, and no gap.

**Cause.** An ID of `book-1` was compared with those of `book-2`. Nothing in a resumption said which stream its ID came from.

**Fix.** Once a symbol has changed groups, its `era` includes its matching group, so the earlier ID is a gap. Within one group, `WATCHED` does that as before.

**Test.** `TradesViewTest.anIdFromTheSymbolsFormerGroupIsAGap`, `ListingsTest.everyLaterHolderOfASymbolKnowsThatItHasChangedGroup`.

**Cost.** A subscriber of such a symbol that ignores `era`, against the manual, gets a gap at each resumption. It needs order management's record of the symbol's move.

**Not chosen.** An `era` for every symbol would give every subscriber of 0.5.0 a gap at the upgrade.
