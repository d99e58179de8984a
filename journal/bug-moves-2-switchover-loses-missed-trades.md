# moves-2: a switchover loses the trades that the keeper missed, or never finishes

Found by a model that tested the standby site and the record of requests. The [fix that caused it](bug-1.19-switchover-held-the-trim.md) has been reverted.

**To stage it.** Run `up --standby --replicas 1`, with `snapshot_every_bytes` of 1 MiB and `log_segment_bytes` of 2 MiB. Start `switchover --to standby`. Once `gateway-1` has stopped, kill the command and `keeper-standby`. Then do one of these, wait 8 s, and run `switchover` again:

- Empty the keeper's folder, and load 10,000 requests. The command exits with 0, but the new ledger lacks those trades, so `verify`, `statement` and `requests` fail. The old ledgers have them, and are retired.
- Keep the folder, and load 1,000,000 requests. The command always fails with "does not yet reach ID", and no ledger can be started.

**Cause, from reading.** Since the fix of 1.19, the old ledgers let the streams be trimmed in a move. `Switchover.closeTheRecord` stops them before the keeper has copied what was trimmed, and `FarRecord.copyHistory` has no other source. Without a copy it skips the check.

**Since then,** 1.19 has another fix, whose test also covers a keeper that has no copy.
