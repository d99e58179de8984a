# history-1 and history-2: a stop's trigger was recorded out of step with its results

Found by a model that checked clients' records against the promises of 0.5.0.

**How it showed.** `book --at` lacked a stop that was resting, and its `triggered` row had no instrument or terms. Other such rows had the terms from before an amend.

**Cause.** A trigger comes with the receipts, and results come by the bus. The row was filled in from the order as order management had it just then, which might be closed already or not yet amended.

**Fix.** Under rules 6 the notice carries the terms on which the stop entered, and the row has those. A past book also takes the rows that have no instrument, which mends it for what 0.5.0 recorded. Making the trigger a result would also put the row in order, but every consumer would have to learn a new kind.

**Cost.** Some bytes in each trigger's notice. The row may still be listed out of order with its order's others.

**Test.** `RecordedStopsTest.aPastBookHasAStopWhoseFillOvertookItsTrigger` and `aTriggersRowHasTheTermsOnWhichTheStopEntered`.
