# W2: a bystander seemed to wait over a second beside one key's flood

Found by the audit, which a model wrote.

**How it showed.** In three audits of 0.3.0 on 8 saturated cores, a bystander waited 1.1 to 3.4 s, where 1 s is allowed. One was `audit/run --replicas 5 --tls --seed 6203`.

**Likely cause.** The audit's own clients. For each burst that they sent, they read one TLS record, and the binary one took one frame. Answers come in more pieces than that.
With only the flood staged, up to 65 KB lay unread in the client's socket during the worst waits, which were 0.2 to 1.0 s. No staging passed 1 s,
so [P13](bug-p13-bystander-not-read.md), which was fixed before them, may have had a part in the original waits.

**Fix.** The clients take all that has come before they send again. The check, its limit and the workload are unchanged. In one staging since, on a less busy machine,
the worst waits were 0.2 to 0.4 s, with at most 10 KB unread. In two whole audits on 8 busy cores (seeds 5102 and 6203) the worst waits were 0.41 and 0.29 s.

A model that had not written the change found the check as strict: a gateway frozen for 1.15 s is a breach. But its plain staging still waited 0.95 s once, and the
original wait has never been staged again, even with the old clients. So the cause is not proved, the bug stays listed, and no test can be expected to fail.

Two later stagings, which were to measure each thread's wait for a core, ran out of time on a crowded host and gave no figures.

**Test.** `audit/test_clients.py`.

**A related lead.** A model that tested gateways saw all of 16,384 flooding traders closed as `unavailable`, on three cores with matching paused. Two more runs gave two causes. In one, 3,367 were closed because the gateway's backlogs
were full, which is its bound on memory. In the other, all were closed because it had seen no leader of `oms-1` for 3 s. Whether that leader or the gateway itself was starved is not known.
