# An auction traded in the post-only phase

Read by a model that tested the record, and then staged on the machines: halt the venue, `resume` and then `post-only` an instrument that is in an auction, and resume the venue.

**Cause.** The end of an auction waited for the halt, but not for the phase.

**Fix.** Under rules 6 it also waits for `continuous`, since the operator's last word was that nothing should trade. Waiting only while the book is crossed was the first idea, but a cancel can uncross it, and nothing would then settle the band.

**Tests.** `SharedSettingsTest.anAuctionDoesNotTradeInThePostOnlyPhase`, `VenueRulesTest`.
