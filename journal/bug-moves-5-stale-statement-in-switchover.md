# moves-5: a stale statement with no warning in an interrupted switchover

Found by a model that tested the standby site and the record of requests. Open: no fix has been tried.

**To stage it.** Run `up --standby --replicas 1`, trade, and start `switchover --to standby`. Once `gateway-1` has stopped, kill the command and `keeper-standby`. Trade and deposit. `statement` lacks both, but exits with 0 and gives no warning.

**Cause, from reading.** The file already names the new site, so `LedgerRecord.isStoppedHere` takes the keeper's ledger for a stopped one of this machine, while the old site's ledgers go on posting.
