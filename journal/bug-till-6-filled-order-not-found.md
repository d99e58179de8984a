# till-6: after `--forget-future-ids`, a filled order was `not_found`

Found on real processes by a model that tested shared accounts.

**How it showed.** An order filled while the date was ten minutes ahead. After `set-time` and that flag, its lookup said that no order had the ID.

**Cause.** A lookup searched the record only for IDs up to the account's floor, which the flag had lowered.

**Fix.** From rules 8 an account keeps the highest floor that was lowered, and lookups search the record for IDs up to it. Such an ID can still be used, so finding nothing stays an answer that is not final.

**Cost.** Until the false date has passed, that account's lookups of unknown IDs need a ledger. A floor that 0.7.0 has lowered is not known.

**Test.** `FutureIdsTest`.
