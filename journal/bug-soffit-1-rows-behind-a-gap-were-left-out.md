# soffit-1: a backup no longer mended the rows behind a gap

Found by a model that tested the fix of [truss-4](bug-truss-4-a-gap-in-the-middle-of-a-backup.md), which had caused it. A row behind an `unproved` gap was deleted, and `restore --record-only` left it out as given up. This breaks BAK-18.

**Cause.** The backup was cut at the first such gap.

**Fix.** ebbbcf88 gave the ledger the rest once it had the gap, but still cut a backup with several gaps at the first. It is reverted, with the fix of truss-4, so no code cuts there now.

**Test.** None of its own. The tester's script passed on the code from before that fix.
