# plumb-1: request number 0 closed a WebSocket connection

Found on real processes by a model that tested the core.

**How it showed.** The connection was closed as `malformed`. The manual promises `too_old` for a number below 1.

**Cause and fix.** The parser took only numbers from 1. It now passes 0 on, as the binary protocol does. A negative number is still malformed.

**Test.** `WebSocketTest` sends it beside the other misnumbered requests. It fails without the fix.
