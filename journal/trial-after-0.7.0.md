# Seven trials, of 0.7.0 and of its fixes

Models that wrote none of the code tested real processes, for half an hour to an hour each. Their scripts and full reports are in commit 3ad8e06e, under `testing/finds`. Older trials also used the name anvil.

| Name | Tested | Finds | Caused by a fix | Still open |
| --- | --- | --- | --- | --- |
| keel | 0.7.0: clients' records under faults, and full tables | 3 | | None. keel-3 was taken for till-8, and not run again |
| relay | 0.7.0: rotation, TLS, Kafka with credentials, brokers | 4 | | relay-4 |
| anvil | 0.7.0: recoveries on Kafka and with a standby site | 6 | | anvil-4, and part of anvil-3 |
| parley | The fixes for traders and consumers | 8 | 3, of which one let a revoked key trade | parley-3, and parts of parley-4 and -5 |
| salvage | The fixes of restores and promotions | 3 | 3, of which one closed a day early | None |
| sundial | The fixes of dates | 4 | 2 | sundial-2. sundial-3 now fails with the cause, and sundial-4 has an upgrade step |
| brake | The fixes of disks and heaps | 1 | 1 | None |

So nine of the sixteen finds in fixed code were the fixes' own. **No trial has tried the fixes for these finds,** nor those of forced admissions (JN-3, JN-4, admission-1), nor those of the first three rows apart from a reading.

## Leads that suspect a loss or a wrong answer

All are from reading, and none has been staged.

- A forced admission cuts `changes-N` off below the published tail, as a restore did in anvil-2.
- A survivor of the bus is not compared with better members, so two empty ones might outvote an intact one.
- Three forced admissions within 12 days can repeat report numbers.
- A restore drops the roll of the bus's members, so outdated bus hosts may elect a leader.
- `members --size 5` changes one site, so a switchover may shrink the group in silence.
- Files of evidence have no age, so old ones can stand in for hosts that were lost later.
- `Store.revokeAdmission` retires no promise, so an old disk that is put back afterwards looks like a reboot.
- Members with different heaps cut a `publish` stream's pages differently.
- An overlay whose upper folder is on tmpfs passes for a disk.
- Under a far guess of the date, an emptied ledger may be ready without the true parts. `book --at` may be wrong for the seconds in which `set-time` runs.
- `Engine.receive` reports the venue's own exceptions as `malformed`, which gives a FIX trader no time to return.
- A listing on a half-set-up matching group may skip the registration of its consumers. `POST /v1/accounts` beside `add-accounts` may put an account in two groups.
- A quoted FIX order can still enter through a firm's own data field, if its engine miscounts BodyLength and the sum fits.
