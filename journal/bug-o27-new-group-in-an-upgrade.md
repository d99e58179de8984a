# O27: a new order-management group could lose an order in an upgrade

**Problem.** A group that starts on rules 5 takes a matching group to be upgraded until its first receipt. One of 0.4.0 passes over an order with a prefix, so that order
would be accepted and lost, with its funds frozen. A model found this by reading, beside the same fault in upgraded groups. It was not reproduced.

| Option | Verdict |
| --- | --- |
| The guide's advice to add no group meanwhile | It was there already, and nothing enforced it |
| Every new group greets matching first | It takes sequence 1 in every new cluster, which [was rejected before](states-in-matching.md) |
| **`add-group oms` refuses until every matching group has started rules 5** | Built. It now needs a leader in each of them |

**Test.** `PreviousReleaseTest` checks the refusal in the middle of its upgrade.
