# public-14: a planned stop sent WebSocket clients no Close frame

Found by a model that tested the public interfaces. `kestrel stop` ended a gateway or a feed with its sockets, so a client could not tell a planned stop from a fault.

**Fix.** On a signal, each WebSocket gets `closed` with the cause `unavailable` and the detail "this node is stopping", and then status 1013, as for any cause that asks for a retry. The process waits up to 2 s for a peer that does not read.
Protected orders stay, as they did: the session's logout waits for its grace period, which the process does not outlive.

**Test.** `FeedTest.aGatewayAndAFeedThatAreStoppedSaySo`.
