# N6: a file that could not be read counted as empty

A model found it by reading the fix for [L2](bug-l2-sound-copies-set-aside.md).

**Staged.** The only copy of 30,000 trimmed trades was a set-aside file with a zeroed header. The ledger recorded them as lost and
went on, without naming the file. A link to a file that was away did the same.

**Cause.** Three places turned "unknown" into "nothing": the reader caught every error, the listing dropped what it could not look
at, and `Copies` dropped what a source said about *its* silent sources. The last also hid such a file from other ledgers, backups and statements.

**Fix.** Such a file is like a ledger that does not answer. Rows that any copy has are still taken from there. Only the decision
that a range is lost waits, with a note that names the file. The operator repairs it, or moves it away.

L2 chose the opposite, because waiting holds the trim and in the end stops the venue. But the wait arises only when no readable copy has
trimmed rows, and a ledger that is down already causes the same one. Telling lasting errors from passing ones lost too: a bad header
is lasting, and every row behind it is still there.

A wrong guess: listing the dangling link was not enough, since opening it made an empty database at its target. A leftover is now never created.

**Tests.** `LedgersTest`: `nothingIsCalledLostWhileAFileThatWasSetAsideCannotBeRead` and `postingGoesOnOnceAnUnreadableFileIsGivenUp`. Both were seen to fail.
