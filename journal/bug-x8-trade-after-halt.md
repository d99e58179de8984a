# X8: an order traded 11 s after `halt` had succeeded

Found by a model that tried the venue as an operator would. It stopped matching, sent an order, halted, and started matching again.

**Cause.** A halt only closed admission in order management. Whatever was queued for matching still traded.

**Fix.** [Matching owns the state](states-in-matching.md), and the command waits for its answer, which is written after the results
of all earlier orders. The receipt would not do, since it is written before a sweep.

**Left.** A halt stands in line behind its group's earlier orders. After an outage those trade first, and the command has then not
yet succeeded. `kestrel check` cannot predict the cancel of an order that a halted book has barred, since a record has no states. That
takes several order-management groups, one of them held up for over 5 s during the halt.

**Tests.** `HaltsTest`, `HaltBesideALostGroupTest`, a property in `MatchingPropertiesTest`, and every fourth seed of the simulator.
With the check in `Matcher` and the comparison of versions taken out, four cases of `HaltsTest` failed.
