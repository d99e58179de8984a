# JN-27: a survivor of order management forgot a price ceiling

Suspected in [the trial of answers](trial-answers.md), and shown by a model in a test of the state machines. The second group's survivor lacked the notice of a band's new reference. A funded market buy then ended as `cash_spent`.

**Cause.** Such a notice counts as one that a survivor can do without, because it asks matching for every state again. The answer had no ceilings, and a quiet book repeats its own only at the next trade.

**Fix.** Under the eighth rules the answer has them too. A restore loses none, since a backup has nothing in flight.

**Test.** `LostSettingsTest.aSurvivorLearnsAgainHowMuchAMarketBuyMayCost`, which failed without the fix.
