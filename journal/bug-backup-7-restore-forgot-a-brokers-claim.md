# A restore forgot a broker's claim

Found by a model that tested the operator's tools. A broker key logged on for the first time after a backup. `restore` said that the backup lacked nothing, and the accounts' trade keys then logged on and traded.

**Cause.** The claim took rights away, but was written only to order management's state. A restore looks for losses in the streams, the audit trail and the refusals.

**Fix.** Under rules 6 a claim is an entry in the audit trail and a change in the stream. So a restore and a forced admission name it like any change. A restore that loses data reads claims from the bus, the ledgers and order management's own
trail, and its plan carries them as it does revocations. The first leader then ends the sessions that the backup has in those accounts.

A new kind of `Change.Event` would have needed new columns in the ledgers, and would have stopped consumers of 0.5.0. So the claim is an `Operated` whose text one class, `BrokerClaim`, writes and reads.

**Tests.** `BrokerLoginsTest.onlyAKeysFirstLoginIsAChange` and `aClaimThatARestoreKeepsShutsTradeKeysOutUntilItsKeyIsRevoked`; `BrokerTest.aRestoreNamesAClaimThatItsBackupLacksAndKeepsIt`.

**Cost.** One entry for each broker key. Nothing on an order's path.

**A forced admission** named a lost claim, but did not repeat it. The first leader's `StartEra` now carries such claims, so they hold before any logon (`RecoveredClaimsTest.aForcedAdmission*`).

A group that is younger than the backup starts without accounts, and so without claims on them. A promotion keeps the claims that the standby has, since only withdrawals and revocations wait for it.
