# A WebSocket burst with pings was closed as `unavailable`

Found by a model that tested WebSocket, with a ping after every 50 orders, or with messages in two frames.

**Cause.** Netty's codecs ask for another read whenever one has given no message, although auto-read is off. So the inbox of a trader who was not to be read passed its limit.

**Fix.** A handler at the head of the pipeline drops those requests while too much waits. It covers TLS and FIX too.

**Test.** `TextConnectionTest.noCodecCanHaveMoreReadWhileTooMuchWaits`.
