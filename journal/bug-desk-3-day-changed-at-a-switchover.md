# desk-3: a finished day's statement changed at a switchover

Found by a model that tested the operator's tools. A withdrawal was confirmed while the bus was down, and then lost in a restore. The day's statement lacked it until a switchover, and had it afterwards.

**Cause.** The keeper posts from its own copy, so its ledger can have more of a lost generation than any ledger that serves. Statements ask only those that serve.

**Fix.** The serving site's ledgers decide where a lost generation ends. Once the keeper's copy of the new generation can be promoted, it compares each jump with theirs. Rows that none of them has move to CSV files in its folder.
Until it has done so, it is not current, and a switchover is refused. It must not do so sooner, since a promotion of the old copy needs those rows.

| Other option | Why not |
| --- | --- |
| Statements and ledgers ask the keeper too | Those days would have no statement while the standby is away, or has burnt |
| The keeper posts only what a serving ledger has | Those ledgers may lose their disks in the same disaster |
| The restore takes the rows from order management's folders | They are usually what has been lost |
| The keeper only raises an alarm | Somebody would have to empty its ledger, and it would copy the whole record again |

**Cost.** The undone rows are no longer in a database. A promotion within the moment between the copy's completion and the comparison still keeps them, as does one while a serving ledger that may have them has been silent since.

**Test.** `UnpostedEntriesTest`.
