# ground-2: wrong clocks cancel a venue's first orders

Open. [The fix for stress-2](bug-stress-2-clock-behind-after-an-outage.md) caused it, and names it as a cost. A model that checked the changed tests found that the test which showed it had been changed to pass.

**How it showed.** In the simulator, all of matching's clocks are a minute ahead, or all of order management's a minute behind. The venue's first order is accepted and then cancelled, although it is in time. Later orders rest.

**Cause.** Order management learns matching's time from receipts, and takes the offset for zero until the first. Release 0.5.0 dropped deadlines until then, which let late orders trade.

**Not tried.** No fix was attempted. Learning the offset from a receipt that precedes any order would avoid both faults.

**Test.** `evenIfMatchingsClocksAreTheLaterOnes` in the simulator's `DeadlinesTest`, an expected failure.
