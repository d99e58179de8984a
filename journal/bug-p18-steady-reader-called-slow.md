# A trader who read steadily was closed for reading nothing

Found by a model that tested FIX and WebSocket. A trader read 100 reports a second of 60,000, and was closed as `slow_reader` within a minute.
Cancel-on-disconnect took its order.

**Cause.** Progress meant that the gateway's own queue had shrunk. Linux lets a writer go on only once a third of the socket's buffer is free, which can be over a megabyte.
A FIX session that held reports back also showed a constant in place of its queue.

**Fix.** Progress is a fall in all that is outstanding: the queue, what the kernel has not sent, and for FIX what is unconfirmed. It holds for all three protocols.
A smaller socket buffer would have slowed distant traders.

**Tests.** `TraderPortTest.aTraderIsSlowOnlyOnceNothingThatWaitsForItShrinks` and `TcpInfoTest.whatAPeerHasNoRoomForIsUnsentUntilItReads`.

**Cost.** A system call for each look at a trader who is behind. A reader still shows nothing until its own kernel opens the window.
