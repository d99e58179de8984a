# anvil-6: a restore took order management that was slow to start for lost

Found by a model that tested the operator's tools, first on a busy host and then with a pause of 40 s. The folders were intact, and a key that was revoked in a bus outage came back.

**Cause.** `LastWord` gave a group 30 s to elect a leader, and the plan then went on without it.

**Fix.** That of [vault-1](bug-vault-1-key-revoked-in-a-bus-outage.md): the folders are read whether or not the group has led. A slow start now costs only the rows that it would have published, which are saved as files.

**Test.** `RestoreInventoryTest.oneFolderKeepsARevocation...`, in which no leader is elected either. The tester's script was run again, and the key stayed revoked.
