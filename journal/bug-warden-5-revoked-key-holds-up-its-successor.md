# warden-5: a revoked key held up the logons of its successor

Found by a model that tested keys. Logons were counted by account or by a broker's range, before order management refused them. So whoever had a revoked key could use up the allowance of the next serial.

**Fix.** The rate of logons and the number that may wait are counted by key.

Looking for the same mistake found [another](bug-parley-1-two-keys-with-one-token.md), with a shared token.

**Test.** `RevokedKeyTest.itsLogonsDoNotHoldUpItsSuccessors`.
