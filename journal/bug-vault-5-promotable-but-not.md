# vault-5: after a forced admission, `status` said "could be promoted", but `promote` failed

Found by a model that tested the fixes to sites and recovery. A survivor of order management that lacked a halt was admitted. `promote` later wrote the promotion into the file, and failed with `Recorder$OtherStream`.

**Cause.** A forced admission uses the requests' IDs again. A running ledger finds where the two logs part, but the keeper could not, so almost any admission stopped its ledger.
`FarRecord.flaw` compared only IDs, so the new copy could be marked as promotable first.

**Fix.** The keeper and the promotion compare checksums, and post only where the ledger ends on the copy's own stream. A record of requests that ends in an earlier life goes on with the serving ledgers' parts.
Giving the keeper the ledgers' `SurvivorsLog` was the other option, but that reads state which another thread applies.

If the standby's ledger has unpublished changes that the admission gave up, the survivor uses their IDs for others. That ledger must still be emptied, as the manual says, and the new copy is not promotable until then.
The keeper does not do that itself, since the ledger may be a last copy ([desk-3](bug-desk-3-day-changed-at-a-switchover.md)).

**Cost.** After a forced admission, the keeper needs a serving ledger before it confirms withdrawals again.

**Test.** `ForcedWithAStandbyTest`.
It was seen to fail if the keeper ignores that its requests end in an earlier life.
