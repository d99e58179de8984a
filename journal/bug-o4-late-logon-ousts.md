# The late logon of a client that had gone ousted the live one

Found by two models that tested real processes. A logon waited in a gateway during an outage or a cut, and its client gave up. Its successor logged on
elsewhere. The old logon then arrived with its right to take over, and the successor was closed as `superseded`.

**Cause.** Order management knew only the latest client and the one before it. Any other take-over passed for new.

**Fix.** A login says how far its gateway had read the reports stream, and how old its connection is. No logon is older than its connection, wherever it
has waited. From rules 4 on, a take-over is refused if the account has had a login since either. The gateway sends it once more, so one that merely lags refuses nobody.
Refused again, the connection is closed as `unavailable`, and only a live client comes back. Dropping the logins of closed sessions would have missed those already sent.

A binary client sends its logon only after the gateway's challenge, so its link's age counts from when it was accepted. A FIX client need not wait to be accepted, so on the text ports the age comes from the kernel.

**Wrong first.** The first fix sent a refused login again for as long as its connection was open. A model that tested it found that a dead host closes nothing, and
that a frozen gateway reads the logon before the close. Simulator seed 584 also showed two gateways with one token answering each other's refusals, for two million reports.
The second guessed a logon's age from pauses of the loop of over a second. Another model paused a gateway for 0.8 s. Neither saw a delay on the way to the gateway.

**Tests.** `SessionsTest.aTakeOverFromBeforeTheLatestLoginOustsNobody`, `TcpInfoTest.aConnectionIsAsOldAsItsWaitToBeAccepted`, `HandshakeTest.aLinkKnowsHowLateTheProofMayBe`, and in `HeldRequestsTest`
`theLogonOfAClientThatHasGoneOustsNobody` and `theLateLogonOfASilentClientOustsNobody`.

**Limit.** The age is counted back from the login's entry in the log, and the ID covers only logins that the gateway had not seen. So a login that it had seen is missed
if it followed the connection's opening by less than the late login then takes from the gateway to the log, plus a tick of the kernel's on the text ports.
`SessionsTest.aTakeOverThatWaitsInItsGatewayAndAgainOnItsWayOustsNobody` is expected to fail.

**Cost.** 16 bytes an account, and a second commit or a second connection for a take-over that races with another login.
