# N8: processes of 0.3.0 beside newer ones kept old bugs open

Found by a model that read the fixes of 0.4.0. Each had a branch for older peers, and beside such a peer the bug was back:
replaced hosts voted (M1), revocations were trusted late (T2), and a writer added a repeat (K10). Older commands and gateways
also send no guard against late copies.

## Options

| Option | Verdict |
| --- | --- |
| Keep the branches, and list what they leave open | Rejected: known wrong answers |
| Require a link version 3 | Rejected. The hellos of 0.2.0, 0.3.0 and 0.4.0 are the same bytes: 2 to 2 from a node or a client written from the manual, and 1 to 2 from the Java client. It would refuse 0.4.0 too |
| Have the codec refuse any frame that ends before a field of version 4 | My first plan, and wrong. 0.4.0's gateways and ledgers cut their status at the *link's* version, 2, so it would have refused them. Found by reading, before it was built |
| Refuse the few messages by which an old process differs | Chosen. The list cannot grow, since those releases are past |

## What is refused

| Who | By | Where it is told |
| --- | --- | --- |
| Anything of 0.1.0 | Its hello | The handshake's refusal |
| A member of a group | Its greeting, or its silence to ours | The newer member's log |
| A change, transfer, registration, retirement or change of members | The missing condition | The command's error. Ledgers register too |
| A gateway | Its first login | The leader's log. Its traders get `unavailable` |
| An old order management, by a new gateway | Its description of the venue | The gateway's log |
| An old replica, by a new command | Its status | `status`; and `restart`, `replace-disk` and `up` fail before they touch a node |

Link version 1 is gone, with `FirstVersion` and `Link.version()`, and so are the branches for old peers in `Cut`, `Survivor`,
`Membership`, `ClusterStatus` and `DayCloser`. `LedgerGuard` keeps its long wait, although 0.3.0 was the stated reason: a ledger
that does not answer is taken to hold no rows, so a shorter wait would be less safe. Readers of stored data are untouched.

## What is left

An old program whose every byte is what 0.4.0 would send cannot be told from it, and is served: a trader, or a reader of streams.
No code exists for its sake. `start`, and systemd, start a node without asking the others, so the refusal then shows only in the
logs and in `status`. An old program that talks straight to Kafka passes no Kestrel process.

## Tests

- `OldReleaseRefusedTest` runs the real 0.3.0. With the check in `Port` switched off it was seen to fail, at the old `halt`. It has
  no case for `members` or for an old ledger. Its first version expected a new gateway to object at its start. A gateway asks for
  the venue only at its first logon, so the test now logs on. It also once failed because the old member started within the 6 s
  for which a leader still counts the stopped one of that name, so it now waits until that one is missed.
- `HandshakeTest.versionOneIsRefusedWithTheUpgradeStep` takes the place of the tests that version 1 was served.
- `UpgradeFrom020Test`, `UpgradeFrom030Test` and their two on Kafka stop the old cluster in the middle of a load, and start it on
  this release. They keep the rolling tests' load and checks: every answer, result, trade and balance against the reference matcher,
  repeated transfers, `verify`, and no alarm in any log. 0.4.0's tests are the rolling ones, unchanged.
