# A silent node counted as stopped

Listed by a model that read the journal. `promote` and `switchover` need some nodes stopped on other hosts, and took "unreachable" for that. A frozen or cut-off replica of the new site could go on in the old generation. `promote` also let the old site's replicas run, unless one led at that moment.

**Fix.** A node is stopped if this folder's pid file says so, or its host refuses the connection. A stopped container is as silent as a frozen one, so the operator can name it with `--stopped`. For the old site, `--old-site-is-stopped` is that word already, but any replica that answers there, and that the command cannot stop, now refutes it.

**Test.** `SiteReturnTest.aPromotionTakesNoSilenceForAStopAndKeepsEveryConfirmedRevocation`, in which a socket takes connections and says nothing.

**Cost.** Where stopped nodes have no address, the commands need the flag.
