# A FIX SendingTime on the second was taken for a coarse one (quoin-1, quoin-2)

Found on real processes by a model that tested the clients and connectors.

**How it showed.** The firm's clock was right, and it wrote milliseconds.

| ID | After a message stamped `.000` |
| --- | --- |
| quoin-1 | With a deadline of 300 ms and a burst, 164 of 303 later orders were `expired` though nothing waited |
| quoin-2 | With 5 s and a long pile, such orders traded up to 5,956 ms after they were written |

**Cause.** `Waits` allowed each time without a fraction 999 ms of doubt. That moved its reading of the firm's clock ahead for all later messages, and made the message itself younger than the others had shown.

**Fix.** A time that is written with a fraction is exact, once the firm has shown a fraction other than zero. Every other time on the second keeps its doubt.
Going by the field's length alone would bring [lobby-3](bug-lobby-2-3-fresh-fix-orders-expire.md) back for a firm that pads whole seconds with zeros.

The first fix ended all doubt at the session's first fraction, which caused [lintel-1 and lintel-2](bug-lintel-1-2-3-fix-times-in-two-forms.md).

**Cost.** A firm whose very first times all end in `.000` is taken for one that pads, so quoin-1 can still show then. A firm that mixes milliseconds with padded whole seconds has the later padded ones taken literally.

**Not changed.** From reading the code: if a firm writes only whole seconds, and has sent nothing early in a second, a wait in its own socket is understated. The manual asks for milliseconds.

**Tests.** In `WaitsTest`, `aMillisecondThatFallsOnTheSecondAgesNoLaterMessage` and `norIsItsOwnMessageYoungerThanItSays` fail without the fix.

With the fix, the tester's scripts found 0 of 688 orders expired, and no fill later than 4,980 ms.
