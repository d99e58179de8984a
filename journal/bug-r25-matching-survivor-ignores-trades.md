# A matching survivor was admitted although the ledgers had a trade that it lacked

Found by a model that tested the operator's tools on real processes. Every group's survivor had missed a trade of `oms-1`. That group was refused, but matching and `oms-2`
were admitted, and the next trade got the same ID.

**Cause.** Matching was compared only with those who receive results. A ledger gets them second hand, as trades.

**Fix.** Matching is refused while a ledger or the bus has trades beyond those of a leaderless order-management group. Decoding those trades would admit matching in a few more cases,
but the group that lacks them can never be admitted, so a restore follows anyway.

**Test.** `SurvivorTest.tradesThatOnlyALedgerHasMayComeFromResultsThatMatchingLacks`.
