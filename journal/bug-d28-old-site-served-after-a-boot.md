# An old site that booted after a promotion served traders

Listed by a model that read the manual, which said so. A node asked the other site for two seconds at its start, and took silence for "not promoted". All that it then confirmed was lost.

**Fix.** A replica that starts waits for proof. The keeper's answer is proof, since a promotion ends it for good. So is the answer of a leader of order management or matching, since a promotion needs those stopped. Otherwise an operator must say so, for one start.

| Option | Verdict |
| --- | --- |
| A lease from the standby | It would also stop a site that is only cut off, but then the standby's loss stops trading |
| Always wait | A promoted site could never start again by itself, although the burnt one has no copy to promote |
| Take a refused connection for an answer | A promoted site is stopped too, between two steps of `promote` |
| Any running peer vouches | One host that outlived the disaster would let the rest in |
| **Wait once the other site's keeper has been heard** | Chosen, and later [inverted](bug-moves-4-new-group-vouches.md): only a promoted site does not wait until then |

A restore counts as the operator's word, once. It leaves the note, because the keeper's old copy can still be promoted afterwards.

**Tests.** `SiteReturnTest.anOldSiteInALaterGenerationServesNobodyAndYieldsToThePromotedOne` and `withASilentKeeperAReplicaStartsOnALeadersWordOrOnceOnTheOperators`.

**Cost.** Availability: if the whole site restarts while the standby is away, it waits for `--standby-is-not-promoted`. Nothing on an order's path.

**Left.** Nodes that were never stopped serve until they hear the other site; only an arbiter or a lease could prevent that. A promoted site's replica learns of the other's keeper within a second, and only if it can reach it, so a site that is lost within that second starts unasked.
