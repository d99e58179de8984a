# venue2-1, readers-5: a symbol that had moved was never said to be open

Found by two models that tested this release's fixes. The [fix for rules-4](settings-have-one-owner.md) caused the first.

**How it showed.** After `change-tick`, or `delist` and `add-instrument` with the same symbol, a trader's last notice said `cancel_only` while the symbol traded. A FIX session cannot ask.

**Cause.** 0.5.0 listed the successor halted and then opened it, which was a change. In one step it is born open, and a new listing that is open was no news.

**Fix.** A listing that takes over a symbol is always announced.

**Test.** `SharedSettingsTest.theLastNoticeOfASymbolThatHasMovedSaysThatItIsOpen`.
