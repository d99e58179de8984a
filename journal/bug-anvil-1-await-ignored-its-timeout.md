# anvil-1: `await` ignored its timeout while the group had no leader

Found on real processes by a model that checked the promises under load.

**How it showed.** After a restart of a loaded group, `await NODE --timeout 120` failed after 15 s.

**Cause.** It asked the leader for its commit index before the timed wait, under the limit of a handover.

**Fix.** Both waits share the timeout, and both notice a node that exits. `restart` and `replace-disk` use the same code.

**Test.** `AwaitTest`, which gave up after 16 of its 20 s without the fix.

**Cost.** Those commands take longer to fail if no leader ever comes.
