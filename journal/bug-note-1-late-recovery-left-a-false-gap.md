# note-1 (yonder-8): a late restore or promotion left a false gap in the record of requests

**Fixed.** Noted by a model at the end of a round, and shown on real processes by two models that tested restores and the standby site.
After any recovery that came over ten minutes late, `verify` failed, `requests` exited with 3, and closed orders and lookups got 503.

**Cause.** The date was then a guess, and the leader logged that before its era. Every call first lets the record cut a full part, and the restore's jump of IDs made the part look full.
So a *stray* part was cut, with the old life's number and the new life's IDs. It named a point that nothing reaches.

**Fix.** [One entry starts a life](start-of-a-life.md), and marks the guess without touching the record.

Records that 0.7.0 has damaged are not changed. `Chain` passes over a stray part that has only a census, and joins the next life to the old one.
The true joint was never written. So the old life must reach its `.reached` file and the leader that the cut names, and otherwise it is a gap.

A first idea was to keep the stray in the chain and merely call it no gap. But its late time would make the old life look as if it had lasted until the restore, and `requests` would not have warned of the loss.

**Left.** A stray part with other rows than a census stays a gap. That needs a lease that was within a second of its end in the backup.
If the old life's last spool was lost with every ledger and the backup, and no leader changed in it, nothing shows that. In such a record the first census after the restore also waited for no receipt, so a book just after it goes by order management's clock alone.

**Tests.** `LifeStartTest`; `RecoveredRecordTest` makes a stray part as 0.7.0 did, with and without a true gap before it; `PromotedRecordTest` promotes twenty minutes late.
