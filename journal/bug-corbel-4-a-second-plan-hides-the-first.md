# corbel-4 (open): a second plan gets past the refusal of attic-8

Found on real processes by a model that tested the recovery fixes. The plan for the later backup was written twice. The restore was not refused, and the finished day gained a withdrawal. This breaks LED-11.

**Cause, by reading.** `GivenUpRows.closerOf` takes the latest plan that ends in the backup's generation. The unused one could read no ledger, so it has the later backup's own end, and hides the earlier plan.

No fix was tried, and no test shows it.
