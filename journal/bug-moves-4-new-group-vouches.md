# moves-4: a group that was added while the keeper was away let the old site serve

Found by a model that tested the standby site and the record of requests.

**How it showed.** With the keeper down, `add-group matching` ran. The site was lost, and the standby promoted. The old site's replicas restarted while they could not hear it, and confirmed a deposit.

**Cause.** [The fix of D28](bug-d28-old-site-served-after-a-boot.md) had a replica ask only if a note in its folder said so. That took a missing file for proof. New replicas had no note, so they started, and their leader vouched for all the others.
A replaced disk, a folder of 0.5.0 and a site that was lost in its first keeper's first second had the same hole.

**Fix.** The note is inverted. Every replica of a cluster with a standby asks, unless a note excuses it: an operator's word, once, or a promotion, until the other site's keeper is heard.

| Other option | Why not |
| --- | --- |
| A leader vouches only if it has had proof | A new order-management group would still serve its own accounts |
| Copy the note from peers | It spreads only while they run |

**Cost.** A whole site that starts before its first keeper, or after a switchover and before the old site's keeper, now needs `--standby-is-not-promoted` too.

**Test.** `SiteReturnTest.aGroupThatHasNeverHeardTheKeeperAsksToo`.
