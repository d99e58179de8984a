# `up` waited a minute for a deposed leader, and failed

Seen once by a model that tested restores: "oms-1-a: no answer in 60000 ms". Its logs were not kept, and the simulator shows the silence.

**Cause.** A leader that is deposed forgets its proposals. Ordinary callers watch the lead and send again, but an operator's request to one node got no answer.

**Fix.** The node rejects such requests when it loses the lead. `setup`, `repair-bus` and `revoke` then ask the successor (`Maintenance.askLeader`), since all that
they ask is safe to repeat.

**Tests.** `UpkeepTest.anOperatorsRequestFailsAsSoonAsItsLeaderIsDeposed`, and `AskLeaderTest` for the retry.
