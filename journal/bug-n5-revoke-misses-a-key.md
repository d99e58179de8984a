# `revoke` succeeded while a key of its subject still worked

Found by a model that read the manual. Keys derive from the cluster's secret, so any machine that has it can print one, and the cluster never hears of that.
Without `--serial`, `revoke` took the serials that it knew of and exited 0.

| Option | Why not, or why |
| --- | --- |
| Revoke every serial of the subject | It could then have no successor, since a successor is just another serial |
| The same, and have `key` ask the cluster to allow each new serial | The new key could be the very one that was printed elsewhere: the same arguments give the same key |
| Refuse to run without `--serial` | An operator in a hurry would revoke nothing |
| **Revoke what is known, then fail unless told that there is no more** | Chosen. `--none-elsewhere` says so, and a second run with it finishes the first |

Scripts that gave no serial must add one, or the flag.

**Test.** `VenueCommandsTest.revokeDoesNotSucceedWhileAKeyFromAnotherMachineMayWork`, which failed before the change.
