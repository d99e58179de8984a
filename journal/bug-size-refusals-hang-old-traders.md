# A refusal for size hung a Java trader of 0.4.0

Found by a model that ran such a trader against an instrument with sizes.

**Cause.** `too_small` and `too_large` are new codes, and 0.4.0 cannot read a report that has one. It meets the same report after each reconnection.
The other new outcomes answer only requests that 0.4.0 cannot send.

**Fix.** The report says `invalid_quantity`, and the exact code is added at its end. Newer readers take that one.

**Options.** With `invalid_quantity` alone, no trader would learn which limit it had met. A gateway that rewrote reports would have to look into each.

**Test.** `MarketsTest.aReaderThatKnowsNoSizesSeesAnInvalidQuantity`.
