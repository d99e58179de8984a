# plugs-3: retired keys traded on sessions from before rules 6

Found on real processes by a model that tested the fix of [wires-1](bug-wires-1-retired-key-traded.md).

**How it showed.** As that bug, with sessions that had stayed open through a rolling upgrade.

**Cause.** Their secrets were never noted, so a retirement passed over them.

**Fix.** It ends those too, as `unavailable`. The next logon shows the secret.

**Cost.** Such a session is ended once even if its key is of the new secret. That sets off its cancel-on-disconnect, and a broker must take over anew.

**Test.** `BrokerLoginsTest.andAnySessionWhoseSecretIsNotKnown`.
