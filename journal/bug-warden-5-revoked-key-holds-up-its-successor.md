# warden-5: a revoked key held up the logons of its successor

Found by a model that tested keys. Logons were counted by account or by a broker's range, before order management refused them. So whoever had a revoked key could use up the allowance of the next serial.

**Fix.** The rate of logons and the number that may wait are counted by key.

Looking for the same mistake found another. A refusal names only its token, so a revoked key that logged on with a live session's token had that session closed as `revoked_key`. A session that is logged on now passes over such a refusal.

We did not have gateways remember revoked keys, because for that same reason a refusal does not prove which key is revoked.

**Tests.** `RevokedKeyTest.itsLogonsDoNotHoldUpItsSuccessors` and `itsRefusalDoesNotEndASuccessorThatHasTheSameToken`.
