# yonder-7 and till-3: a switchover leaves no API

Found twice, by a model that tested the standby site and by one that tested shared accounts.

**How it showed.** `up --standby`, `add-api` and `switchover` all succeeded, and no API ran afterwards.

**Cause.** Only `add-group` wrote twins. `add-api`, `add-feed` and `add-ledger` used another way into the file, which knew only the site that serves.

**Fix.** That way is gone, and all four go through `NewSite.withTwins`. A twin goes to the standby's host that has fewest of its kind, among those of the gateways or, for a ledger, of `oms-1`.
A file of 0.7.0 may already lack a twin, so `status` names each kind that the standby has none of, and `switchover` refuses before it changes anything. A promotion does not refuse, since the other site is gone.

**Test.** `GrownFileTest`.
