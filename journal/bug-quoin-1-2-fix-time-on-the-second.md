# A FIX SendingTime on the second was taken for a coarse one (quoin-1, quoin-2)

Found on real processes by a model that tested the clients and connectors.

**How it showed.** The firm's clock was right, and it wrote milliseconds.

| ID | After a message stamped `.000` |
| --- | --- |
| quoin-1 | With a deadline of 300 ms and a burst, 164 of 303 later orders were `expired` though nothing waited |
| quoin-2 | With 5 s and a long pile, such orders traded up to 5,956 ms after they were written |

**Cause.** `Waits` allowed each time without a fraction 999 ms of doubt. That moved its reading of the firm's clock ahead for all later messages, and made the message itself younger than the others had shown.

**Fix.** The doubt belongs to the session, and ends with the first time that has a fraction. Readings are kept as they came, so the doubt leaves no trace. Nothing changes for a firm that writes only whole seconds.

Going by the field's length would bring [lobby-3](bug-lobby-2-3-fresh-fix-orders-expire.md) back for a firm that pads whole seconds with zeros.

**Cost.** A firm that mixes the two forms has its whole seconds taken literally. After a full socket, those messages can count as up to a second too old.

**Not changed.** From reading the code: if a firm writes only whole seconds, and has sent nothing early in a second, a wait in its own socket is understated. The manual asks for milliseconds.

**Tests.** In `WaitsTest`, `aMillisecondThatFallsOnTheSecondAgesNoLaterMessage` and `norIsItsOwnMessageYoungerThanItSays` fail without the fix.

With the fix, the tester's scripts found 0 of 847 orders expired, and no fill later than 4,963 ms.
