# A feed went on listing a delisted instrument (links-9)

**Found by** a model that tested the clients and connectors.

**How it showed.** 4 s after `delist`, `get_instruments` still had the symbol. A restarted feed left it out.

**Cause.** The copy of the listings was read again only when the count of instruments or of asset definitions changed.

**Fix.** The venue's summary also counts the retired instruments.

**Test.** `ListingsTest.aRefreshDropsAnInstrumentThatHasBeenDelisted`.

**Cost.** One more field in the summary.

**Not chosen.** The audit trail's number covers every change, but each deposit would have every gateway read all instruments.
