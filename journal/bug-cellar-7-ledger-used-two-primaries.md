# cellar-7: a ledger wrote to one PostgreSQL server and read from another

Found by a model that tested the operator's tools, on real processes.

**How it showed.** The first host of a URL froze, the ledger moved to the second, and the first woke as a primary. `verify` then said BROKEN.

**Cause.** Each thread has its own connection, and each new one took the first host that answered.

**Fix.** The ledger tries the host of its latest connection first. If it has to go elsewhere, every thread drops its connection before the next transaction.
After a restart it takes the first primary again, and refills that like any database that has gone back.

**Cost.** A failover may try the lost host twice, which takes up to 10 s more. `loadBalanceHosts` spreads only the first connection.

**Test.** `PostgresTest.allOfALedgersThreadsStayWithTheSecondHostWhenTheFirstReturns`.
