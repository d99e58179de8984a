# With one group lost, `revoke` revoked nothing

Found by a model that stopped oms-2 and revoked the key of an account in oms-1. The command failed after 30 s, and the key traded on.

**Cause.** It asked every group for serials and earlier revocations before it changed any. For other keys it also stopped at the first replicated group without a leader.

**Fix.** Each order-management group is asked and changed on a thread of its own (`Revocation`). Replicated groups with a leader go first. The command then fails, naming the rest.

The replicas are told meanwhile, not first, and gateways and ledgers follow every order-management group's list, so they hear of it beside a lost `oms-1` too.
A model found that a plain second run failed with "nothing new was revoked", since `up` had meanwhile copied the revocation. The cluster cannot tell that from a key that was revoked long ago,
so a run leaves an empty file `revoking-SCOPE-SUBJECT` beside the cluster's file until it succeeds, and the next run then succeeds too. For another machine, the failure names the `--serial`.

**Test.** `LostGroupTest`.

**Cost.** A gateway or ledger asks each order-management group twice a second.
