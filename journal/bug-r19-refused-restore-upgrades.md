# A restore that was refused upgraded the folders

Suspected by a model that read the code. It then ran this release's `restore` on a stopped cluster of 0.3.0, which answered "Nothing was changed".
After that, 0.3.0's order management and bus stopped at every start.

**Cause.** A restore starts those nodes to ask them, and a leader starts the newest rules as soon as all its members know them.

**Fix.** Nodes that a restore starts keep their log's rules (`NodeProcess.startToAsk`). It stops a bus node that is on older rules when it ends, so that the next start upgrades it.
0.3.0 then came up on the same folders, and `verify` passed. Folders of 0.1.0 are still upgraded, since this release's nodes cannot run its rules.

**Test.** `UpgradeTest.itsBackupRestores`.

**A second bug, from that fix.** A model that tested it interrupted a restore on the folders of 0.3.0 once it had started the bus. The second run stops only the nodes that it has started itself,
so the bus ran on with the old rules. Order management stayed up too, and the second run then refused: "a restore needs these nodes stopped".

Such a node's standard input is now a pipe from the command. When that closes, even by SIGKILL, order management ends, and so does a bus on older rules (`AskedNodes`).
The next restore waits for them. `KilledRestoreTest` failed before and passes now.

| Option that lost | Why |
| --- | --- |
| A shutdown hook in the command | It misses SIGKILL. And the command runs on beside its hook, so it could take the stopped group for lost and store a plan without its revocations |
| The next `restore` or `up` stops what is left | A bus that a restore started may serve for months. One failed question would stop it |
