# What is left of S15: a query copies a flipped bit

**Open.** Listed by the model that made [output wait for a majority](agreed-output.md).

**How it shows.** In the simulator, one bit of a balance flips in the leader's memory. The next query gives the wrong balance.

**Cause.** The digest is of writes, and a query writes nothing. The replicas differ in it only once a command uses that balance.

**No fix was tried.** A second replica would have to compute each answer, or each record would need a checksum that every order keeps up. Neither is small.

**Test.** `FlippedBitTest`, expected to fail.
