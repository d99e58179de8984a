# desk-3: a finished day's statement changed at a switchover

Found by a model that tested the operator's tools. A withdrawal was confirmed while the bus was down, and then lost in a restore. The day's statement lacked it until a switchover, and had it afterwards.

**Cause.** The keeper posts from its own copy, so its ledger can have more of a lost generation than any ledger that serves. Statements ask only those that serve.

**A fix that failed.** In "Name unpublished changes in a restore, and keep undone rows out of the standby's ledger", the keeper moved rows that no serving ledger had to CSV files. A model that tested this (vault-3) lost the serving site's disks after a day had ended.
The keeper then took the last copy of that day out of its ledger, and the day's closing balances changed for good. That is worse than two more lines, so it was reverted. The wrong guess was that no statement had been given with rows that the serving ledgers lack.

**Fix.** The restore gives the standby's rows to the serving ledgers before they jump. Nothing is removed, and in vault-3's case the serving site gets its day back.
A running keeper serves those rows to a recovery on any host. It names a stream's end only once it has posted all that it has fetched, or it could add rows after the restore. For a stopped keeper on the same host, the command posts them.

| Other option | Why not |
| --- | --- |
| Statements and ledgers ask the keeper too | Those days would have no statement while the standby is away, or has burnt |
| The keeper posts only what a serving ledger has | Those ledgers may lose their disks in the same disaster |
| The restore takes the rows from order management's folders | They are usually what has been lost |
| The plan carries the rows | They can be everything since the backup |
| A silent keeper is only named | The statement would still change by default |

**Cost.** A restore refuses while it cannot read that ledger. `--without-standby` gives the ledger up, and it must then be emptied if it turns up. Reading a stopped keeper takes as much memory as running it.

**Tests.** `UnpostedEntriesTest.aStatementWarns*`, `ContainersTest.aRestoreOnAnotherHost*`.
The first was seen to fail if the restore does not copy the standby's rows.
