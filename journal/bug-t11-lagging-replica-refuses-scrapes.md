# A replica that was behind answered `/metrics` with 401 to a good key

Reported by a model that tested a lagging follower under TLS. Confirmed with a replica that had just started on an empty folder, which is in the same state.

**Cause.** Since [T2](bug-t2-revoked-key-after-restart.md), a replica that has yet to apply the latest revocations refuses every scrape, for as long as it lags.

**Fix.** It asks `oms-1` for the list at each such scrape (`KeyInquiry`), and refuses as before if there is no answer.
Serving any key that is not known to be revoked lost, since that widens what is left of T2.

**Test.** `MonitoringTest.withTlsTheMetricsNeedAKeyThatOpensNothingElse`.
