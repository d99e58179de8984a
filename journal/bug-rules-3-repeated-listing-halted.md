# Repeating `add-instrument --closed` halted a live market

Found by two models, which tested the trading rules and the reports. The repeat exited with 0, and even cancels were then refused.

**Cause.** The command always ended with a halt in every group, because a copy of a listing had no state.

**Fix.** The copy carries the state, and the command halts nothing. A group under older rules is sent the halt only if `oms-1` has the instrument halted.

**Tests.** `InterruptedCommandsTest.repeatingAClosedListingLeavesAnOpenMarketOpen`.
