# A replace was confirmed with terms that were not applied (fix-3, fix-9)

**Found by** a model that tested FIX.

**How it showed.** A waiting stop that was IOC, FOK or OrdType 3 was replaced by a stop limit with TimeInForce 1. The answer said TimeInForce 1, and the stop was cancelled as `unfilled` when it triggered. A replace with 8017=1 of an order with 8017=2 was confirmed, and cancelled the trader's resting order.

**Cause.** An amend keeps a stop's time in force and every order's self-trade rule. The gateway checked only that the replace rests, and then copied its time in force to the ticket. It also took rule 1, whose code is zero, for an absent field.

**Fix.** A replace is rejected if the order cannot rest, or if it states another self-trade rule. Reading `Matcher.amend` showed a third case: a stop that keeps its place never takes the amend's post-only flag, yet was confirmed with ExecInst 6. FIX rejects that too, since it cannot know the rules of the matching group. Under rules 6 matching applies the flag, for the other protocols.

**Test.** `FixSessionTest.aReplaceWithATermThatWouldNotBeAppliedIsRejected`, `SharedSettingsTest.anAmendMakesAStopPostOnlyEvenIfItKeepsItsPlace`.

**Cost.** A stop that cannot rest can no longer be moved by a FIX replace. It has to be cancelled and entered again.

**Not chosen.** Taking a replace that repeats IOC or FOK would contradict the manual, which rejects every such replace. Reading an absent 8017 as rule 1 would reject replaces that work today, and state nothing wrong.
