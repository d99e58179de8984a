# After enough short waits, a FIX message of any age was taken

Found by a model that read the fix for [P20](bug-p20-wait-counted-against-sending-time.md), and confirmed by the test: after 40 waits of 5 s, a message that was 130 s old was taken.

**Cause.** The allowance for waiting in the gateway only grew.

**Fix.** Each message cuts it to that message's own age. Those behind it were sent later, so they cannot have waited for longer.
Clearing it whenever no message waits would be wrong, since the rest of a backlog may still be in the socket.

**Tests.** In `EngineTest`: `aWaitThatIsOverExcusesNoLaterMessage`, and `aBacklogThatDrainsSlowlyIsExcusedToItsEnd` for what must stay.

**Wrong first.** A model that tested that fix found that a slow clock's lag counted as age, so the allowance did not fall below it. After a backlog, a firm whose clock was 100 s slow had an order
taken that was stamped 200 s back.

The lag is now taken off first. It is the age of the last message that did not wait, whose time is parsed only once a later one has waited, so an order pays nothing.
`EngineTest.aSlowClockKeepsNoAllowance` was seen to fail without this, and `aFirmWhoseClockIsOffIsExcusedItsWholeWait` holds what must stay.
