# T21: two calls for one book got in each other's way

Found by a model that tested the Java client's market data. The model that fixed it found the hang.

**How it showed.** Of two threads that called `Connections.book` for one instrument, one got "already followed". A `followBook` during such a call left it waiting for ever.

**Cause.** Both methods used a shared `BookFeed`, which has one listener for each instrument.

**Fix.** `book` has a feed of its own, in `BookSnapshots`, so a program that uses both methods has a second set of links to the group. Calls that come during a reading share the next one.
Joining the current one was rejected: it may be older than an order that the caller has seen confirmed.

**Test.** `ConnectionsBooksTest`: `aCallThatFindsABookBeingReadGetsALaterReading` and `followingABookLeavesACallForItAlone`.
