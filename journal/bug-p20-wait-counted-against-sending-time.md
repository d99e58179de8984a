# A FIX message's wait in the gateway counted against its SendingTime

Found by a model that tested FIX while matching was away for 135 s. Afterwards a firm with a true clock was logged out for "SendingTime accuracy problem", and
cancel-on-disconnect took its orders.

**Cause.** QuickFIX/J checks its 120 s when it is given a message. The gateway had held the firm's messages back, and not read its socket.

**Fix.** A connection adds up the time for which its messages have waited, and an old message is made younger by up to that much. The time of arrival is
not enough, since most of the wait is in the two kernels and the firm's own queue. Checking only the Logon would have dropped a rule of FIX.

**Test.** `EngineTest.theTimeThatMessagesHaveWaitedForTheirTurnDoesNotMakeThemOld`.

**Wrong first.** The allowance lasted as long as the connection: see [P22](bug-p22-wait-excused-any-age.md).
