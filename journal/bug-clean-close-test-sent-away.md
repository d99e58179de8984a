# A test's FIX session was closed before its Logon was answered

**Found by** a model that ran `CleanCloseTest` on starved cores. It failed once, having read nothing, and its logs were overwritten.

**Likely cause.** The test's cluster had two gateways. One that is [starved](slow-nodes.md) sends traders to the other, and over FIX that is a close without a message. A process's first FIX logon takes seconds on such a host, and the test's socket does not reconnect.
With gateway-1 on a core beside eight busy loops and a broker's orders, a first FIX session was sent away before its order was answered. Without those orders, its logon went through.

**Fix.** The product did as it promises. `CleanCloseTest` and `PingTest` only ever used one gateway, and now start no other. Their assertions and loads are unchanged.

**Cost.** None.
