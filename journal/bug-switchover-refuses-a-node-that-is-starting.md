# A switchover asked for a node that had just been started

`ContainersTest` failed once, on a machine with a load of 240 on 32 cores. `switchover` had told the operator to start a gateway on another host. That was done, and 8 s later the command asked for it again. The gateway's log had only its first line.
Nothing was lost, and a further run would have gone on.

**Cause.** `start` returns before a node answers, and the command gave each node 2 s.

**Fix.** Nodes that the operator was told to start get 15 s. The test is unchanged. It has no test of its own, since only a starved host shows it.
