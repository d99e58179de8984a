# A halted listing was shown as open in another group

Found by a model that tested the trading rules. It killed `add-instrument --closed` and ran `setup`. The traders of `oms-2` saw `open` for good, and their orders were accepted and cancelled.

**Cause.** Matching's notice came before the listing, so it was stored but not applied, and no later notice was news.

**Fix.** A new listing takes the state that matching has told. If there is none yet, it takes the one that came with the copy. The copy also waits until matching has the first group's band and phase.

**Tests.** `SharedSettingsTest.aListingTakesTheStateThatCameBeforeIt` and `aCopiedStateHoldsUntilMatchingTellsAnother`, `InterruptedCommandsTest.setupGivesAListingItsStateAndSettings`.
