# A restore shows a forced admission of a group that was never forced

Reported by a model that tested recovery on real processes, and seen once. **Open.** It has not been repeated there, and no fix has been tried.

**How it showed.** `oms-1` was forced, a backup was taken, and `oms-2` was added. After `restore --accept-data-loss` and `up`, `history` and `verify` showed a forced admission of `oms-2`.

**Suspected cause,** from reading only. A group that is younger than the backup borrows its place in the log from `oms-1`'s snapshot, and with it the term that marks a forced admission.

**Test.** `YoungGroupTest`, which is expected to fail, starts an empty machine in such a term. It does not run a restore.
