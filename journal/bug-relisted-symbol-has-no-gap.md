# A subscription stayed with a delisted instrument

Found by a model that changed a tick by delisting an instrument and listing its symbol again.

**Cause.** A subscription names a symbol, but its topic follows an ID. The subscriber kept an empty book while the symbol traded.

**Fix.** Twice a second, each loop looks up its topics' symbols in its copy of the listings, and ends with a gap those that have another ID.

**Options.** A gap at the delisting would cut off the cancels that empty the book, and the next subscription would find the old instrument again.

**Test.** `DistributorTest.aSymbolThatGoesToAnotherInstrumentIsAGap`.
