# `cancel_all` took stops last

Found by a model that tested the trading rules. The manual said "oldest first".

**Cause.** Stops wait in a book of their own, which is walked second.

**Fix.** The manual now gives that order. Only the order of the reports is concerned, and all come under one sequence.

**Tests.** `VenueRulesTest` compares the order with the reference matcher.
