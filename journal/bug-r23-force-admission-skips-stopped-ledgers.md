# `force-admission` passed over ledgers that did not run

Found by a model that tested the operator's tools on real processes. The survivors lacked a trade, a payout and a revocation that only the stopped ledgers had. All were admitted.
The trade's ID got other content, the payout was undone unnamed, and the revoked key logged on.

**Cause.** Only serving ledgers were asked, and by their status, which shows ID 0 until the database is open.

**Fix.** `Witnesses` reads the end of each ledger's database, through the ledger or, if it is stopped on this machine, directly. If one cannot be read, the admission is refused.
A majority of the ledgers would not do: two may be new and empty.

**Wrong first.** A stopped ledger with no database file counted as empty. A second model ran the command on a copy of the cluster's file in another folder, where relative paths
find none, and the bug was back. That is now refused too (`aLedgerWhoseDatabaseIsNotFound...`).

**Cost.** A ledger whose host is gone must be left out of the command's copy of the cluster's file.

**Test.** `SurvivorTest.aStoppedLedger`.
