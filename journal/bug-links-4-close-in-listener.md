# `close()` in `onAnswer` failed the future of an accepted order (links-4)

**Found by** a model that tested the clients and connectors.

**How it showed.** The listener heard `ACCEPTED` and closed. The order rested, and its future failed with "the trader is closed".

**Cause.** A close ended the session once all room for requests was free. An answer frees its room before the listener hears it, and completes its future afterwards.

**Fix.** A close also waits for the futures. Brokers share the code.

**Test.** `TraderFuturesTest.anAnswerAtWhichTheListenerClosesCompletesItsFuture`.

**Cost.** None.

**Not chosen.** Freeing the room later would refuse a listener that sends its next request at the limit.
