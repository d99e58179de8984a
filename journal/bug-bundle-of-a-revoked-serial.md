# `bundle --serial` gave a node a revoked key

Seen by a model that tested the operator's tools. The command exited with 0, and had replaced the node's good key.

**Cause.** It never asked the cluster.

**Fix.** It asks `oms-1` first, and refuses a revoked serial before it changes anything. If that group does not answer, it says so and goes on, since the bundle may be what the cluster needs to start.

**Cost.** Up to 10 s while the cluster is down.

**Test.** `BundleTest`.
