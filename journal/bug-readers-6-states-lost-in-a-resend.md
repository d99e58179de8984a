# A stock initiator that reconnected lost the logon's states (readers-6)

**Found by** a model that tested FIX. [The fix of fix-12](bug-fix-12-stale-market-notice.md) caused it.

**How it showed.** QuickFIX/J with 8016=Y was 40 ms away. Its link went silent, I1 was halted, and it reconnected without a reset. Its application got no state, and went on believing `continuous`.

**Cause.** The states left before the firm's ResendRequest arrived. Notices are not stored, so one gap fill passed over the lost message, the Logon and the states, and the engine dropped what it had queued.

**Fix.** A resend whose range may hold a notice of this connection is followed by all the states again. They wait behind the notices that are already due, and resends that come meanwhile share them.

**Test.** `FixSessionTest.theStatesFollowAGapFillThatPassesOverANotice`, `MarketNoticesTest.statesThatAreAskedForDuringAReadingAreToldAfterIt`.

**Cost.** An engine that keeps its queue gets the states twice.

**Not chosen.** Storing notices again brings fix-12 back. Waiting a while for a ResendRequest is a guess from a clock.
