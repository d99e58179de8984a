# A broker's negative cursor stopped each gateway in turn

Found by a model that tested the gateway. A BrokerLogon whose mark had stream ID -1 stopped the process, and the client's reconnect stopped the next gateway.

**Cause.** A trader's cursor was checked at the logon, and a broker's was not. It reached `Chain.after` a few cycles later, outside the handling of any frame, where an exception stops the process.
The text ports had no such protection even for a message's own turn.

**Fix.** `RangeSession.start` closes such a logon as `malformed`, before it ousts anybody. For the kind, all work that is done for one session runs under a guard: its timers, the answers to its calls,
its live and missed reports, a broker's subscription, and a text connection's turn. An exception there is logged and closes that connection as `unavailable`.

Two things still stop the process on purpose. One is an exception in state that sessions share, such as the batches. The other is an exception while a session lets go of what it holds,
because its orders might otherwise never be cancelled. A simulated link throws the exception again after the close, so that the seeds pass over none.

**Test.** `BrokerSessionsTest.aCursorBeforeTheStreamsStartIsMalformedAndOustsNobody`, `TraderPortTest.anExceptionInWorkForOneSessionEndsOnlyThat` and `TextConnectionTest.anExceptionInATurnEndsOnlyThatConnection`.

`ExtremeFieldsTest` gives each field of each binary message seven extreme values, as a trader, a watcher and a broker. On the old code it finds this bug, and no other.
Two cases in `TextFuzzTest` do the same over FIX and WebSocket, and found nothing. The first version of the FIX case waited for minutes, because it left a ResendRequest unanswered.

**Cost.** A `try` around each report, and one more object for each timer or call of a session.
