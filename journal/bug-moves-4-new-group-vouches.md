# moves-4: a group that was added while the keeper was away lets the old site serve

Found by a model that tested the standby site and the record of requests. Open: no fix has been tried.

**To stage it.** Run `up --standby --replicas 1`, kill the keeper, run `add-group matching`, and kill every node. Move the standby's folders to another directory, with copies of the file and the secrets. Promote it there, and pause its processes. Start the old site's replicas from the old file. They confirm a deposit.

**Cause, from reading.** The new replicas have no `StandbyNote`, so `NodeStart.awaitLeaveToServe` lets them start, and their leader vouches for all others in `SiteWatch.judge`. `replace-disk` may do the same.

**Idea.** Let a leader vouch only if it has had proof itself, or the operator's word.
