# `bundle` put a file from before a restore over a host's

Found by a model that tested the operator's tools. A restore raises `generation` on the hosts where it runs, but not where the cluster was created. A rotation there handed out the old file, and each replica that then restarted refused its own data folder.

**Cause.** `bundle` compared only the cluster's ID with the file that it replaced, and a rotation compared only the groups with the log.

**Fix.** `bundle` never replaces a file that has a later generation or more moves between sites. It and every step of a rotation also fail if a running node shows a later generation, which covers a bundle that is written to a fresh folder and copied by hand.

**Left.** With the whole cluster stopped, a bundle to a fresh folder has nothing to be compared with. A replica then refuses to start, and nothing is lost.

**Test.** `FileFromBeforeARestoreTest`.

**Cost.** `bundle` asks for the status, which takes up to 2 s while hosts are unreachable.
