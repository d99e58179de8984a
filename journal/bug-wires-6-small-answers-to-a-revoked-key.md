# wires-6: a process that missed a revocation answered the key's small questions

**Fixed.** Found on real processes by a model that tested the fix of [D22](bug-d22-cut-off-replica-served-revoked-processes.md).

**How it showed.** A ledger without order management told a revoked key its secret's tag. A leaderless replica told it the members, the term, its rules and its memory, and told a revoked gateway, ledger or feed where its streams end.

**Cause.** The wait for the revocations covered a list of messages, and exempted most questions of the cluster's own keys.

**Fix.** While a process cannot know that a key is not revoked:

| Question | Answer |
| --- | --- |
| Credentials, memory, rules or a stream's extent | An outside key waits and is then refused. One of the cluster's own is refused at once, and asks another member |
| A stream's end | Zero, as from a member that is recovering |
| Who leads | The node's own name and address, which the caller has just dialled. A link that was told more before is told nothing new, except that the lead has ended |

A leader that is far behind with applying has every revocation in its log, so it looks there. Otherwise a `halt` could not find it.
Telling old links "no leader" whenever the lease lapses was not built, since one slow round would close every gateway's link.

A held-back status request of a gateway's, ledger's or feed's key kept a frame that was valid only during its call. That was found by reading, and went with the wait.

**Cost.** A caller whose file names no member that hears a leader cannot learn the new members from the others.
`rotate` and `rules` need order management to hear from a ledger, as they did for a gateway.

**Vouching was refused too, and that was undone** (4406ca04 and 77236ae4). With no leader anywhere, a process without the secret could then finish no handshake. A model that tested the change showed two bugs on real processes:

- wedge-1: `restart --key-file` took a running ledger for a silent one, and stopped the only copy. The second commit made the refusal prompt, after `MonitoringTest` had failed for the same cause.
- wedge-2: ledgers could not ask each other how far they reach, so an empty one believed that it had caught up.

**Also left in 0.6.0.** A ledger without order management still told a ledger's key how far its copy reaches. Refusing is one line, but both ways of taking that refusal are worse, by reading.
Taken as silence, an empty ledger believes after 5 s that no other has more, which is [L1](bug-l1-empty-ledger-called-ready.md). Taken as "not yet", a ledger that restarts is not ready until order management is back.

**Tests.** In `OutsideKeysTest`, `norItsMemoryOrItsRules`, `norItsTermOrTheOtherMembers` and `aProcessThatMayBeRevoked...` failed without the fix. `LedgerPortTest` has the ledger's part. With the fix undone it failed too: the ledger went on to answer with its credentials, which the test's stub lacks.

## The last two answers

Both had been kept for availability, and both of the bugs above came from taking a refusal for silence. So both questions are now refused with "cannot tell", and whoever gets that answer knows that the process runs.

| Who is refused | What it does |
| --- | --- |
| A process that wants a caller's key checked | Asks other replicas. A trader waits 4 s as before. Any other caller is refused after 250 ms, which is less than `status` waits |
| `restart`, by such a ledger | Fails. It first gives a ledger that is silent 6 s, since replicas that are frozen refuse nothing |
| A ledger that asks what another holds | Is not ready, until it has the answer or the other has been silent for 5 s. It is refused at once, since it would take a wait for silence |
| A restore, which has stopped order management | Goes on once each ledger has read its own cursor |

The first attempt refused a caller only once every replica had said that it could not tell, so one frozen replica made that 4 s. A fixed time after the first such answer has no such case.

**Cost.** A ledger that starts beside others is not ready until order management leads, and ledgers move no cursor without it. While no group has a leader, a gateway, ledger or feed answers only the cluster secret.

**Tests.** The two expected failures, in `OutsideKeysTest.aProcessThatMayBeRevoked...` and `SqliteTest`, pass. `LedgersTest.norWhileTheOtherCannotTell...` has wedge-2.
