# `create` took host names that could not work

Found by a model that tried the names which container tools make.

| Host | Was | Now |
| --- | --- | --- |
| `venue_node_1`, `node1.venue.test.` | Taken, and then every TLS handshake failed | Refused by `--hosts` and when a certificate is issued, by the check that Java's TLS makes |
| `[::1]`, as the file spells it | Refused | Taken. An address now always prints IPv6 in brackets, which replaced three copies of that rule |
| A name that means 127.0.1.1 on its own host | The node listened only there, and said nothing | It refuses to start if another node's host is not on loopback |

Listening on every address would have hidden the last mistake, and opened ports that nobody asked for. A cluster on one such host still listens only on loopback.

**Test.** Two in `HostSetupTest`, which failed before the change.
