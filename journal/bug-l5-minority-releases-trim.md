# L5: two of five ledgers released the trim

Found by a model that tested the ledgers of 0.3.0.

**How it showed.** With five ledgers on a cluster of three replicas, and three of them stopped, the bus trimmed.

**Cause.** `Ledgers.copiesNeeded` took the majority of the replicas, if they were fewer than the ledgers.

**Fix.** It takes the majority of the ledgers that post the stream. So a cluster of one replica and several ledgers now needs a majority too.

**Test.** `LedgersTest.theTrimWaitsForAMajorityOfTheLedgersAndTwoAtLeast`.

**A side effect.** A model that tested this had four ledgers on two databases, which can never make a majority. The note said to run `add-ledger`, which answered that none was needed.
It now adds as many as a majority takes (`operations` `LedgersTest.fiveLedgersOnTwoDatabases...`). Counting databases by their URLs instead would take five hosts' `localhost` for one.
