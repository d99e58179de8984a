# T20: one book listener's exception froze the other books

Found by a model that tested the Java client's market data.

**How it showed.** One listener's `onChange` threw. Another followed book then stayed as it was, with no gap and no message.

**Cause.** The exception ended the connections' loop. Waiting calls and stream readers were told, but not followed books, and a later `followBook` was dropped.

**Fix.** `BookFollowers` turns a listener's exception into a gap of its own book, and logs it. When the connections fail or are closed, every book has a gap, and `followBook` throws from then on.
Answering that call with a gap was rejected: a listener that follows again at each gap would never stop.

**Test.** `ConnectionsBooksTest`: `aListenersExceptionEndsOnlyItsOwnBook`, `everyBookHearsThatTheClientHasFailedThoughEachThrowsAtTheNews` and `closingIsAGapAfterWhichNothingCanBeFollowed`.

**A fault of the first fix.** A model that tested it had each listener close the connections at its gap. Every close told the next listener, and 5,000 books overflowed the stack.
The listeners are now told by the first end alone: `ConnectionsBooksTest.listenersThatCloseAtTheirGap...`.
