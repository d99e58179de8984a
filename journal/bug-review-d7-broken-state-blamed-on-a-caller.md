# A broken invariant was blamed on a caller

Found by a model that reviewed 0.7.0's design. It needs another bug first, and was not seen on a real cluster.

**Cause.** An exception under an outside key's request closes only that key's link, and one in a query only fails the query. But `status` makes the loop deliver finished stretches, and any call makes it drop committed marks.
If a check failed there, the step was half done, and the replica went on.

**Fix.** Those two steps, `Applier.settle` and `MachineAdapter.machine`, turn an exception into `BrokenStateError`. Nothing but the loop's own guard catches an error.
Stopping for every `IllegalStateException` would be shorter, but would let any mistake in handling a request become a way to stop a node.

**Test.** `BrokenStateTest`, for the marks. `settle` has none.
