# An older client's halt waited behind its own queries, and a leader's heap grew with every setting

Found by a model that read the fix for [O1](bug-o1-late-copy-undoes-a-setting.md), and then shown on real processes.

**How it showed.** A halt without a condition, as 0.3.0 sends it, took 5.4 s from a client whose 32 other threads were asking queries. In the simulator it had not
taken effect after 2 s. Apart from that, setting the limits of 8,000 accounts beside 50 idle clients left 413,000 entries, 13 MB, in the leader's heap.

**Cause.** A link that may hold a late copy takes no more commands, and is closed once nothing on it is unanswered. It still took queries, so overlapping ones put that off.
And each link had its own set of all the settings that others had sent, with no bound.

**Fix.** Such a link takes no queries either. Its caller sends them again on the new one. The same halt took 0.4 s. All links share one list of the
latest 65,536 settings (`RecentSettings`), and a forgotten one counts as sent by another.

**Wrong guesses.** That a setting of the venue overwrites an instrument's or an account's, which it does not. That a call can be sent before its link watches, but a caller sends only to
a leader that has answered its watch.

**Tests.** `LateCopyTest.aCallerWhoseQueriesOverlapStillGetsItsSettingThrough` and `RecentSettingsTest`.

**Cost.** An older client whose link has outlived 65,536 different settings reconnects at its next one.
