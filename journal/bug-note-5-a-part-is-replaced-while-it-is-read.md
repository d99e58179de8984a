# note-5: `verify` failed when a ledger replaced a part that it had listed

`SitesTest` failed once with "it lacks that part of the record". A model that tested the standby site then showed it on real processes, by pausing `verify`. The record was whole throughout.

**Cause.** A ledger that was away in the middle of a part seals that short part, copies the whole one, and deletes the short one. Readers list parts first and ask for them by name later. `requests`, `book --at` and the API's closed orders had the same race. A promotion brings it out, since its ledgers do this just as `promote` returns.

**Fix.** A name stays readable. A replaced part leaves the list and counts as no copy, but its files are renamed to drafts (`ReplacedParts`), and questions that name it are answered from them. So is a spool whose sealed form was never installed, because a part that starts earlier held it.
The last 64 are kept, until the ledger stops or retention deletes their IDs. A read that misses a file is done once more under the shelf's lock, so a rename is never taken for damage.

| Option that lost | Why |
| --- | --- |
| An error of its own, on which readers list again | `requests` has already printed rows by then, and would print them twice. Each of five readers would need its own loop |
| Answer from the part that holds it | Rows have no IDs, so the shorter part cannot be cut out of the longer |
| Keep the files for some minutes | A paused reader outlasts any such time |

Two messages hid causes, and were changed too. A ledger that is reading its folder again now says so. A question that fails everywhere gives each ledger's cause, where it gave only the last.

**Left.** A reader still fails, with the cause, if the only ledger with a part restarts under it, or if retention deletes a part that it has listed. A ledger of 0.7.0 keeps no replaced part.

**Tests.** `ReplacedPartsTest`: nine of its eleven cases failed before, and the other two cover the deletion of the drafts. `SitesTest` has no new wait, and now rejects `not checked`.
