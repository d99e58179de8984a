# wires-2: an outdated replica vouched for a retired secret's recovery key

Found on real processes by a model that tested the fix of [keys-1](bug-keys-1-retired-recovery-key.md).

**How it showed.** One replica was down during a retirement. After a full stop it and a ledger started first, and the ledger gave its record to the retired recovery key and to retired node keys.

**Cause.** A node without the secret believed any replica about such keys, because it serves callers only once it has the revocations itself. But those two kinds are exempt from that wait, whichever secret they are from.

**Fix.** If such a key is not from the secret of the node's own key, only a replica that knows of every retirement may vouch for it. That holds for gateways and feeds too.

**Cost.** In the middle of a rotation, such a node takes the other secret's recovery and node keys only while some group has a leader.

**Test.** The end of `RotationTest.aLedgerThatStartsWithoutOrderManagementServesNoRetiredRecoveryKey`.
