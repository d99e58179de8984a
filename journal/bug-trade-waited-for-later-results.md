# A trade waited for the results of later trades

Found in the simulator by a model that ran more seeds of `SlowLinksTest`, and traced by another.

**How it showed.** In seed 91, with 13 ms between the bus's members, a trade reached the ledger after 225 ms, where its path adds up to 168 and 218 are allowed.

**Cause.** A trade is published only once the bus has committed its result. The publisher held a whole block until that was true of its last trade. The next block took all that had come meanwhile, and so its first trade waited almost twice.
The trace showed one block of three or four trades every 45 ms, which is the bus's commit. The first guess, the ledger's credit over its slow link, was wrong.

**Fix.** The gate says how much of a block may go, and the publisher sends that part.

**Cost.** Under load the bus gets smaller blocks of trades: at most one more for each commit of results. That was not measured on real processes.

**Tests.** `SlowLinksTest.aTradeDoesNotWaitForTheResultsOfLaterOnes` took 245 ms of an allowed 210 without the fix. Seed 91 is now in the suite, with the same bound.
