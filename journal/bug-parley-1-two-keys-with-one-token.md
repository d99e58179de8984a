# parley-1, parley-2: a revoked key with its successor's token traded, or cancelled the successor's orders

Found by a model that tested the fix for [warden-5](bug-warden-5-revoked-key-holds-up-its-successor.md). Two connections at two gateways gave the same client ID and attempt, one with a revoked key.

**Cause.** The answers to a login, and a disconnect, named only the token. So each connection took the other's answer for its own, and the refused one's disconnect ended the live session.

**Our wrong fix.** We had seen that the refusal closed the successor, and had a session that was logged on pass over a refusal for a key. But the revoked key's session could itself be "logged on", by the successor's answer.
Its own refusal had been all that ended it, so it now stayed and traded. Our test checked only that the successor was sent nothing, and so missed that its session had ended too.

**Fix, under rules 8.** `LOGGED_IN`, `LOGIN_REFUSED` and a disconnect also name the gateway's loop, which takes each token only once. A session heeds only its own loop's answers, and order management only the disconnect of the session's own loop.
That holds for a retired secret too, and for a valid key that repeats a live token. Under earlier rules both connections end, as in 0.7.0.

Asking about the key before each login would have cost every logon a round trip, and left a gap for a key that is revoked meanwhile.

**Tests.** `RevokedKeyTest.itDoesNotTakeTheAnswerToASuccessorsLogonForItsOwn` and `itsLogonDoesNotEndASuccessorThatHasTheSameToken`.
