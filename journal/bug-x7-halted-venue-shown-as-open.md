# X7: `get_instruments` said `open` in a halted venue

Found by a model that used the WebSocket interface as a trader would.

**Cause.** A listing had only the instrument's own state, and traders cannot ask for the venue's.

**Fix.** Its `state` is the stricter of the two, so existing programs get the right answer unchanged. A new field for the venue's
state would have left them wrong. `kestrel instruments` and `setup` need the instrument's own, which is now `Listing.ownState`.

**Test.** `HaltsTest.tradersSeeTheStricterOfAnInstrumentsStateAndTheVenues`.
