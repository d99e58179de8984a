# stress-1: after a failed handover, matching expired nothing in a quiet market

Found by a model that tested the venue under stress, on real processes.

**How it showed.** An heir died during a handover. The leader went on in the same term, and logged no expiry or silence again. Funds stayed frozen, and a dead group's quotes traded.

**Cause.** A leader that yields drops its proposals' callbacks. `SilenceWatch` cleared its flag for a proposal in flight only in that callback, or in a new term.

**Fix.** The watch starts afresh whenever the lead changes, and no longer looks at terms. It therefore also counts no silence for the time in which it did not lead.

**The same mistake elsewhere.** Every other caller of `Proposer` was read. `ConsumerCopy`, `Batches`, the publishers and the intakes are reset at each change of lead, and the rest wait for no callback.

**Cost.** None.

**Test.** `SilentGroupTest.theyAlsoGoAfterAHandoverFailedWithALookInTheLog` failed before.
