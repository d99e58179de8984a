# A ledger that restarted alone served a retired secret's recovery key

Found by a model that tested keys. After a whole rotation it restarted a ledger while order management was down, and the ledger gave its status to the recovery key of the deleted secret.

**Cause.** A node without the secret checks the recovery key by itself, so that an operator can read a ledger while no replica runs. `rotate secret use` gave it a check for *every* secret in the ring,
and nothing ever took one away. The retirement was only in the node's memory.

**Fix.** A node checks only the recovery key of the secret that its own key is from. It ignores the further lines that 0.5.0 left in its file.
Retiring `admin` now waits, as retiring the node's own scope does, until every such node runs on a key of the new secret. So no check outlives its secret, and there is nothing to remember.

| Option that lost | Why |
| --- | --- |
| Rewrite the files at `retire` | That is on the issuing machine. A host that has not had its next bundle would still serve the key |
| Have each node store the retirements that it hears of | One that was down during the retirement has heard of none |

**Cost.** Between `use` and a host's new bundle, its ledger takes only the old secret's recovery key while no replica runs. Gateways, ledgers, feeds and APIs must be restarted before `admin` is retired, which the manual's order already had.

**Test.** `RotationTest.aLedgerThatStartsWithoutOrderManagementServesNoRetiredRecoveryKey`.
