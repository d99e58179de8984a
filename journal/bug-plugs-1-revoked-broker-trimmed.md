# plugs-1: revoking the only broker key trimmed young reports

Found on real processes by a model that tested the fix of [D4](bug-d4-one-key-pushes-reports-out.md).

**How it showed.** Right after `revoke broker`, a trader lost a fill that was 21 s old.

**Cause.** A group kept young reports only while a key had a claim, and a revocation removes that.

**Fix.** It keeps them once any broker has logged on there. A timer would be forgotten at a restart.

**Cost.** A busy group whose brokers have all gone still keeps 15 minutes.

**Test.** The case `revocation` of `BrokerSessionsTest.aBrokerPushesOutNoReportsUnlessTheyAreOldOrADiskIsShort`.
