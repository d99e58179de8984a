# anvil-3: a restore revived an admin key whose revocation matching's folder showed

Found by a model that tested the operator's tools. The key was revoked while Kafka was away, and order management then lost its disks. After the restore the key withdrew funds.

**Cause.** Every group logs the revocation of a key that can reach replicas, but a restore took bans only from order management and the changes.

**Fix.** `Evidence.bans` includes each folder's own list, matching's too, and the restore names those that nothing else shows.

**Test.** `RestoreInventoryTest.matchingsFolderKeepsAnAdminKeyRevoked`.
