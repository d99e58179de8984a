# desk-11: `restart` and `await` did not know a keeper

Found by a model that tested the operator's tools. Step 2 of an upgrade ended with "the cluster has no node named keeper-standby".

**Cause.** Both looked for the node in the cluster's status, which has only the serving site.

**Fix.** They ask a keeper itself. It is ready once its site could be promoted.

**Test.** The last line of `UnpostedEntriesTest.aStatementWarns*`. Without the fix it ends with "the cluster has no node named keeper-primary".
