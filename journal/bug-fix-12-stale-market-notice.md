# A new FIX session got a stale state, and not the true one (fix-12, D15)

**Found by** a model that tested FIX.

**How it showed.** An unconfirmed `halted` came again after a reset, although the instrument had been resumed meanwhile.

**Cause.** Notices were stored like reports, while those that fell in an absence were dropped. FIX has no message that asks for the states.

**Fix.** Notices are not stored, so a resend fills their gaps. Each logon with 8016=Y is followed by the state of the venue and of every instrument. Changes wait until those have been read, so an older answer cannot undo one. An instrument that is shown as halted only because the venue is gets no notice of its own when the venue resumes, so the states are then told again.

**Test.** `MarketNoticesTest`, `FixSessionTest.aNoticeIsNotSentAgain`, `OpenVenueTest.everyTypeOfOrderGoesThroughEveryWayIn`.

**Cost.** One message for each instrument at each such logon.

**Not chosen.** Sending only the instruments that are not open would leave a firm that heard of a halt in an earlier connection believing it. WebSocket and Java sessions can ask, and are unchanged.
