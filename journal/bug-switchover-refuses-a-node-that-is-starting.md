# A switchover asked for a node that had just been started

`ContainersTest` failed twice, on a machine with a load of 170 to 240 on 32 cores. `switchover` had told the operator to start a gateway on another host. That was done, and 8 s later the command asked for it again. The gateway's log had only its first line.
Nothing was lost, and a further run would have gone on.

**Cause.** `start` returns before a node listens, and the command asked only once.

**Wrong guess.** We first gave that one question 15 s in place of 2. The test failed in the same way, since a refused connection ends it at once.

**Fix.** The command asks the nodes that the operator was told to start again and again, for up to 20 s. The test is unchanged. It has no test of its own, since only a starved host shows it.
