# hearsay-6 (till-5): the CCXT adapter sent an order to another book

Found on real processes by two models, one trying public bug reports and one shared accounts. With ETH-USD and ETH-USD-BLOCK listed, `ETH/USD` meant the later one, and a buy was rounded to its tick and filled there.

**Cause.** A market's symbol was made from its assets alone, and CCXT keeps one market for a symbol.

**Fix.** A pair with several books has no `ETH/USD`. Each goes by the venue's symbol.

| Option that lost | Why |
| --- | --- |
| The lowest number keeps `ETH/USD` | The name would move to the other book when that one is retired, or when a lower number is listed |
| Refuse to load such markets | One block market would stop every bot |

**Cost.** A bot that names `ETH/USD` gets `BadSymbol` at its first start after a second book is listed.

**Test.** `CcxtTest.itTakesOnlyTheVenuesOwnAnswersAndGuessesNothing`.
