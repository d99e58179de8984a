# Generations stood in for a record of promotions

Found by a model that tested the standby site.

- site-1: the first site was restored twice while the keeper was down, and so reached generation 5. The promotion took 4. When the old site booted, every promoted node exited.
- site-2: `restore` starts the bus before it raises the generation. That bus took the first joiner of a later switchover for a promoted site, and exited.

**Cause.** `SiteWatch` yielded to any later generation. But a restore raises the generation too, at either site, and a process keeps the number that it started with.

**Fix.** The cluster's file already lists the moves. Replicas and keepers now say in their status how many promotions that list has, and a node yields only to a higher count. The counts are in one line of descent: a site can be promoted only with a keeper's copy, and its keeper runs only with a file that has the last promotion.

**Tests.** `SiteReturnTest.anOldSiteInALaterGenerationServesNobodyAndYieldsToThePromotedOne` and `noNodeTakesASwitchoverAfterARestoreForAPromotion`.

**Cost.** A field in `NodeStatus`. A site on 0.5.0 says zero, so upgrade the standby's hosts with the others.
