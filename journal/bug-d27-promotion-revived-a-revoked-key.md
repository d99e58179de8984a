# A promotion revived a revoked key

Listed by a model that read the manual, which said so. `revoke` succeeded while the standby was behind or away, and the key worked again after a promotion.

**Fix.** The leader holds the reply to a revocation until the standby has it, as it did a withdrawal's. The key is refused at once all the same.

Commands revoke several keys in turn, and the first failure would have left the rest alive just when the standby is away. So they pass over this one failure and report it at the end, and a leader whose standby is already 5 s behind answers at once. The setup's copies of old revocations need no confirmation.

**Test.** `SiteReturnTest.aPromotionTakesNoSilenceForAStopAndKeepsEveryConfirmedRevocation`.

**Cost.** A round trip between the sites for each revocation. Without a standby `revoke` exits with 1, unless `withdraw_without_standby` is set. Nothing on an order's path.

**Left.** Trades, deposits and a broker's first logon do not wait, and a promotion loses those that the standby lacks.
