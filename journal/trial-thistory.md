# A trial of statements after recoveries

A model that had not written [the cutoff](history-cutoffs.md) tried for about 30 minutes to change a printed day, on real processes. It placed midnights with `--zone` offsets in seconds, and compared each day with its first print.
Such offsets bypass the daybook, so only today's statement went through one. No day both began and ended within a run.

It found [almanac-1](bug-almanac-1-empty-ledgers-proved-an-old-disk.md), [almanac-2](bug-almanac-2-a-younger-group-had-passed-every-result.md) and [almanac-3](bug-almanac-3-a-survivor-repeats-a-restores-opening.md).
Each was staged once before its fix, and repeated in a unit test. The property test has no lossless restore, no old disk, and no survivor from before an opening.

## What held

- Two groups under load, one of them frozen across a midnight, and a promotion from a keeper that had been killed. Then the old site's later backup was given to the ledger, the old site returned, and the venue was restored from that backup. Eight days were each the same or failed. Three that had failed printed again once their rows were back. The cut had no interim trades.
- An old disk of order management, on a host that had not rebooted. It was not heard.
- With one group, the forced admission of a survivor that had not seen the restore's opening. It writes the cutoff again, which does no harm.

## Leads that were only read

- Damage to both copies of a keeper's stream file drops that stream's earlier blocks, with no refusal. If the standby's ledger lacked them, `promote` says where that ends, and those days should fail. The CSV for consumers seems to start later without saying so.
- Candles pass over a gap that every ledger has, and are not filled again if its rows return.
- `bust` refuses any trade of an earlier generation that it has not begun, so a cutoff should not matter to it.
- Restores of backups of 0.5.0 and 0.6.0, Kafka and PostgreSQL were not tried.
