# desk-3: a finished day's statement changed at a switchover

Found by a model that tested the operator's tools. A withdrawal was confirmed while the bus was down, and then lost in a restore. The day's statement lacked it until a switchover, and had it afterwards.

**Cause.** The keeper posts from its own copy, so its ledger can have more of a lost generation than any ledger that serves. Statements ask only those that serve.

**Open.** In "Name unpublished changes in a restore, and keep undone rows out of the standby's ledger", the keeper moved rows that no serving ledger had to CSV files. A model that tested this (vault-3) lost the serving site's disks after a day had ended.
The keeper then took the last copy of that day out of its ledger, and the day's closing balances changed for good. That is worse than two more lines, so it was reverted. The wrong guess was that no statement had been given with rows that the serving ledgers lack.

**To try.** The restore gives the standby's rows to the serving ledgers before they start.

| Other option | Why not |
| --- | --- |
| Statements and ledgers ask the keeper too | Those days would have no statement while the standby is away, or has burnt |
| The keeper posts only what a serving ledger has | Those ledgers may lose their disks in the same disaster |
| The restore takes the rows from order management's folders | They are usually what has been lost |
| The keeper only raises an alarm | Somebody would have to empty its ledger, and it would copy the whole record again |

**Test.** An expected failure in `UnpostedEntriesTest`.
