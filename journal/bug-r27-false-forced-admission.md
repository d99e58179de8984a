# A restore shows a forced admission of a group that was never forced

Reported by a model that tested recovery on real processes, and seen once. **Fixed.**

**How it showed.** `oms-1` was forced, a backup was taken, and `oms-2` was added. After `restore --accept-data-loss` and `up`, `history` and `verify` showed a forced admission of `oms-2`.

**Cause.** A group that is younger than the backup borrowed its place in the log from `oms-1`'s snapshot, and with it the term. Its first leader then logged that term's era, which an empty
machine rightly takes for a forced admission.

**Fix.** Such a group borrows nothing, and starts after entry 1 of term 1 (`Transplant.foundAnew`). Its generation outranks any term at its receivers. Having the machine ignore its first era was not
built, since a young group can really be forced before it has had a leader. A false entry that an earlier restore wrote stays in the history.

**Test.** `YoungGroupTest` forces `oms-1`, takes a backup, adds `oms-2` and restores, on real processes. Without the fix it failed with the second `force-admission` line. It replaces a test of the same name
that gave an empty machine a later era and expected no entry, which is what a real forced admission looks like too.
