# Tests that were replaced or changed after 0.4.0

Checked by a model that wrote none of the changes, from 5eb6bcf5 through **72c64f26**. It compared the lists of test methods by script,
and read the diffs of existing tests, checkers, planted bugs, models and audit files. Verdicts are from reading unless a run is named.
At 9ac5f077 the runner discovered every test method in the sources, but for those of the two manual classes and five in `RunnerTest`,
which has manual samples.

The later changes, through **8a509d41**, were [checked by a model that did not write them](#changed-after-72c64f26), by reading each against its earlier version.

**K21 to K23** (2e1714a7) were checked by reading, by a model that had not written them.

| Test | Verdict |
| --- | --- |
| `KafkaLostNamesTest`, K22, and `KafkaOldNamesTest`, K21 | Accepted. Both were expected failures that wanted a name back which no copy has. They now assert its purpose: no message goes in two sweeps, and deletion resumes once confirmed, which shows that it could have happened. K22 gains a forced admission. That a name returns by itself is no longer asked |
| `KafkaConsumersUpgradeTest` | Accepted, for a product that does less: a consumer without a key no longer opens under 0.4.0's leader, and the refusal is asserted. All later assertions are unchanged. So no test has such a consumer running through an upgrade |

That model then changed three tests itself, which [another has since checked](#changed-after-8a509d41). `KafkaLostTailTest`'s two for K23, one an expected failure, became one that loses 20,000 offsets and must pass.
`KafkaFaultTest.aClusterFromBeforeARestore...` now allows the old cluster no fence, where it allowed one. `BookmarksTest`'s leap went with the leap.

## Loosened, and restored

| Test | What had gone | Now |
| --- | --- | --- |
| `SlowLinksTest` | Timing began 3 s after the delays, not 1 s, once seed 78 had failed | 1 s again. Its 40 seeds were run and pass |
| `LoginsTest`, O12 | Four passing assertions about rules 4 went with an expected failure | In `RecoveredSessionsTest`, run and passing |
| `RandomSeedsTest` | 30% of the seeds also halted or lost a group, in place of their former workload | Restored after this check: only 512 further seeds have that mix |

Seed 78 now draws other delays, so its failure was not reproduced, and its pass proves nothing. Instead 32 seeds whose delays add up to
550 ms or more were timed from 1 s, 28 of them for a whole 12 s. None broke the bound to the traders, and no gateway moved after the first 3 s.
So no lasting fault showed. One late move can still cost a round trip more than the bound, and the product was not changed for that.

## Looser, and not restored

| Test | What is no longer shown |
| --- | --- |
| `KafkaLostTailTest`, K1 | An offset that a leader had seen resumed at exactly ID 200. Now it is 100 to 200, since `Sighting` is gone: repeats, never a skip |
| `KafkaLostOffsetsTest`, K19 | 0.4.0 mended a lost reset by Kafka's tools if a leader had seen it. Now any such reset outlives a power cut if offsets are synced, and none does otherwise, which raises an alarm |
| `KafkaClusterTest` | `status` had a new consumer at once. Now the test waits for it |
| `MaintenanceTest`, `RepairTest` | That the chosen node still leads a moment later, which raced with elections. They do show that it won |
| R33's script | `ConsumerNamesTest` has its faults, but in the simulator and without the final commit. The script itself passed at 581b88f3, once its commit named the registration, as a client now must |
| `GreedyCaller` | Its condition is always 1, so most of its retirements are probably refused as overtaken |
| Tests that use `load` | It takes its accounts over again, so a reconnect that is wrongly refused as superseded no longer ends it |
| Real nodes in the suite | They run without the optimising compiler, except in `LoadTest` and `OrderPathTest` |

## As strict, or stricter

| Test | Why |
| --- | --- |
| S15, M18 | Steps and assertions are unchanged |
| K12, K14, K15, K16, K20, L18, O4, O23, P22, T2, and K1's repair | The expected failure is now an assertion. K12's copier has a transactional ID of its own, so one with the publisher's is not tested |
| O1, O12, `BackupTest`, `MonitoringTest`, `RecoveredReadersTest` | The old step is refused, and the refusal is asserted |
| R27, M30 | A real restore, and the real broadcast beside each call of the copy |
| N1 and N2's script, R32, O7 | `ConsumerListTest` and `DatedKeysTest` have the cases, with 100 retirements for 32 |
| `LongFetchTest` | It raced its own precondition. The disk sticks earlier, and the precondition is asserted |
| `OldReleaseRefusedTest`, `SteadyTrading`, `HaltBesideALostGroupTest` | Each waits for a state that it raced with |
| `UpgradeTest`, `DrillTest`, `PostgresTest`, the rest of `KafkaHazardTest` | Moved or split |
| Planted bugs, model cases, the simulator's `Audit` | No bug or case is gone. Four bugs follow their source. The model's exemptions apply only under `ROLLS` |

## Rightly gone with their mechanism

| Tests | Instead |
| --- | --- |
| Rolling upgrades from 0.2.0 and 0.3.0 | Those peers are refused. The same steps run from 0.4.0, and the stopped upgrades keep the load and its checks on both buses |
| Link version 1, also in the audit | Its refusal is tested |
| `RecentSettingsTest`, `LossMarkerTest`, Kafka's topic of names, `--issued` | The code is deleted |

## Changed after 72c64f26

| Test | Verdict |
| --- | --- |
| The audit's take-over (81bc559c) | The old step was wrong, since [a gateway may refuse](../docs/trading/orders.md#sessions) a take-over so soon after another logon. The fence is checked as before, and a second refusal still ends the run. One `unavailable` for any other cause now passes too |
| The audit's reads (97015e1d) | Stricter: every node's copy is compared through the closings. An empty range is no longer asked for, but each bus node's rows must still equal the whole stream |
| L18, in `LedgersTest` | Stricter. The same file is staged, its expected failure is an assertion, and two cases are new |
| L15, in `FirstGroupTest` | As strict. Only the second group's setup was added, without which the expected failure would have had a second cause |
| O24, in `OverdraftTest` and `FundsCheckTest` | Stricter. Every assertion stays, and the alarm is asserted, also after a snapshot |
| `PostingContract` | As strict. It waits for the cursor's row, changes no value, and keeps its assertions. A commit is sent only after that row is locked, so the wait is long enough |
| `RandomSeedsTest`, seeds 1 to 2,048 | As strict as 0.4.0's on 32 cores, with the same workload |
| `RandomSeedsTest`, the 512 further seeds | Looser than the mix that they replace: about 150 seeds halt or lose a group, where about 610 did. Seed 2056 does neither. Only its one message is excused, but it ends before its last audit |

No test covers a265bdae, by which `restart` refuses a ledger that cannot tell whether the key is revoked.

## Changed after 8a509d41

Checked by a model that did not write them, through **f65249c4**, by reading every such diff. It ran only its own restorations, the old `ExchangedDigestsTest` and `ReplayTest`, and eight seeds.
Every seed of the simulator now draws other values, because a log agent's turns come from the seed. The faults and the checks of seeds 1 to 2,048 are as they were.

### Loosened, and restored

| Test | What had gone | Now |
| --- | --- | --- |
| `ExchangedDigestsTest` (1a410b31) | Its timing was changed after it had failed. The leader died 32 to 36 ms after the divergence, not 20. At 20 ms the diverged follower led and published in all four cases | The [product was fixed](log-agent.md) in 0247354b, and the test is as it was |
| The simulator's `Audit` | It believed any deadline that order management forwarded, so one that was made up would have excused a cancel | A trader that gives none must have none forwarded. The value of a real one is still believed |
| `OmsModelTest` | It dropped `market` reports under every rules, so one under the frozen rules would have passed | Only under rules 5, where `MarketsTest` checks them |
| `ReplayTest`, the stuck disk | Its limit is a share of the log, which had grown | 45,000 requests again |
| `ReportSourceTest`, which is unchanged | Its three tests of leaving a follower can pass through the second follower. `SecondFollowerTest` had taken over the frozen and the cut-off one | It has the dead one too, with the same 150 ms |

### Looser, and not restored

| Test | What is no longer shown |
| --- | --- |
| Seed 2056 | The assertion is stricter, since no seed is excused. But it passes by luck, and no test shows S12 with far more output than state any more |
| Seeds 2,049 to 2,560 | A quarter now have fees, and half of those auctions, in place of their former workload. Their faults and checks are no fewer |
| Deadlines are off in the tests' traders, `load` and the audit | The workloads are as they were, which is right. But no older fault test runs with the new default of 5 s. 256 further seeds have deadlines, and the audit has them only when asked |
| The audit | It always has fees. It skips fee lines where it checks a statement's order and joins two days, though it checks their amounts and the running balances. It ignores what follows a binary report's trade ID, or its time if it is no fill |
| `load`'s checker in an upgrade | If a post-only order was under way as rules 5 started, its amend may go either way |
| `load` on Kafka (d931d49a) | It no longer registers a name that Kafka has, so the upgrade tests do not show that such a consumer opens under an old leader. `KafkaConsumersUpgradeTest` shows it for 0.4.0. The record's checks are unchanged |
| `OpenVenueTest`, which is new | It sets a greatest value in place of a greatest quantity, which would now refuse its buy by cash. `MarketsTest` has that refusal |
| `PreviousBytesTest` | An eighth of the noise begins with a prefix, and only 0.4.0's refusal of it is checked |
| `SecondFollowerTest`, which is new | Its first draft failed in a quiet venue. After the fix that case is allowed 800 ms, and the 150 ms hold only after a trade. Its bounds on polling followed the product's new pace |

### As strict, or stricter

| Test | Why |
| --- | --- |
| `ReplayTest` (1a410b31, 0247354b) | Its log went from 5,000 requests to 6,500 after it had failed. With 5,000, five cases fail because the replay ends too soon. In a sixth the diverged replica leads, which its author traced to S15: one check followed the divergence, and it takes two. That case now asserts that two follow, and every old assertion stays. The test of S15 only gained a top-up that makes its precondition sure |
| `KafkaLostTailTest`, K23 | Stricter: 20,000 offsets are lost, after a restore or a forced admission, and the resume is at exactly ID 100. `BookmarksTest`'s leap went with the leap |
| `KafkaFaultTest` | Stricter: the old cluster gets no fence. `StockConsumer` and the audit carry their checks of IDs across a closed topic |
| R35, O24 | The expected failures are assertions. R35's is in `GuestConsumerTest`, on a real cluster |
| `cli.LedgerTest` | It raced with the ledger's new file. The folder still goes while the ledger runs, now in one step |
| `HaltsTest`, `FixMeaningTest`, `ReferenceMatcher` | They follow rules 5: a hand-over has two steps, an amend stays post-only, and a resume has a version. The reference still shares no logic with the books |
| Matching's `Venue`, `LoginsTest`, `LifecycleTest`, `VenueCommandsTest`, `MarketDataTest`, the simulator's `Funds` and `AccountRecord` | They compare more fields |
| `SimLink`, `SimProcess`, `SimWorker` | They add an agent's interleavings. No delay, loss or limit changed |
| Planted bugs | None is gone, two are new, and three follow their source. Each of the 59 patterns matches once. They were not run |
| `StatementOrderTest` | Stricter: a poll may now fail for want of a closing, but no page may leave out a published fill. The final comparison stays |
| `FixTest`, `WebSocketTest`, `JsonTrader` | Market orders exist, so another type is refused. An instrument has more fields. The trader now sends the heartbeats that the protocol asks for |
| The others | Only additions, new arguments, moved set-up or timing that judges nothing. `FuzzTest` has one more kind of call, so its seeds draw differently |

## Changed after 3171a8a1

Checked by a model that did not write them, through **ea846da5** and in the work on keys, waits and sites that followed it, by reading every diff of an existing test, checker or generator. It ran only its own restoration.
No test method or planted bug was deleted, and no fault test's limits, timing, workload or seed were changed to make it pass. `BatchesTest`, below, comes nearest.

| Test | Verdict |
| --- | --- |
| `CapacityTest` | **Loosened, and restored.** Its logons now fill the table of resend windows, so no test had a logon refused by a full table of accounts. One does again. The other bounds follow the rows' new sizes and shares, and are no wider in proportion |
| `ClientOrderIdsTest`, which is new | **Slightly looser** than its first form. It adds the two fields that may hold a price, and the two for lots, so it does not show which is used. `OpenVenueTest` checks what a watcher sees |
| `ReplyTest` | As strict for what is left. The quick reader may now leave a time to the library, but must take the usual forms, and whatever it takes must equal the library's |
| `BatchesTest` | Its workload went from 400 requests to 4,000, because the small sample passed or failed by chance. It counts entries, and its cut only silences receipts. Its limit is stricter, two thirds for three quarters, and its seed and audit are the same |
| `RandomSeedsTest`, late requests | Changed after it had failed, but only the proof that the workload has late requests: three of 16 seeds must, in place of one named seed. The batch and its checks are the same |
| The simulator's `Traders` and `BackOffice` | They allow `expired` only for an order with an expiry, and leave busts out of the transfers, which `Audit` checks instead. Only new seeds, above a million, have either. There the audit takes an expiry's time from its result, so it does not bound the delay between two blocks |
| The simulator's gateways | Stricter: their keys have fewer rights |
| `ApiTest` | As strict: the ticker counts two trades, since the test now busts the third |
| `OpenVenueTest`, the audit's statements, `WarmUpTest` | Stricter: more reports, fee lines in their order, and gateways |
| `ForcedTakeOverTest` | Its steps moved into helpers, with the same times and assertions |
| The tape generator | Only the new mix draws differently |
| The others | Only additions, arguments, paths or fixtures whose defaults are as before |

## Changed after ea846da5

Checked by a model that did not write them, through **2ddbdc6d** and in the work on sites that followed it, by reading every diff of an existing test, checker or generator. It ran only the test that it tightened.
No test method or planted bug was deleted, and no fault test's limits, timing, workload or seed were changed to make it pass.

| Test | Verdict |
| --- | --- |
| `AdministrationTest.eachCallNeedsItsScope` | **Slightly looser, and restored.** The four new scopes may read the venue, as `Rights` intends, and every older scope has its old answer. But the test took them from `Scope.isOfNode`, so it would have accepted any scope that was added there. It now lists them |
| `ClientOrderIdsTest` | As strict as its first form again: each kind of report is read from its own fields |
| `PreviousReleaseTest` | Stricter: it also rotates the secret under the same load and checks |
| `BatchesTest` | It landed as judged above |
| The record's `TestCopy` | As strict. It waits for the parts that other threads now seal, and no assertion changed |
| The lab's `Drain`, `Load` and `GatewayChoice` | They act as before, unless a caller asks for receipts or the cluster has a standby site |
| The others | Only additions, arguments or fixtures |

## Changed after 1c3f1970

| Test | Change |
| --- | --- |
| The simulator's `Buster` | Changed after seed 1000001 failed with "trades-1 skips ID 1". To pick a trade, it decoded the whole stream in the middle of the faults. The group had not yet reached the bus, and a member had fetched only ID 6 from a peer, so IDs 1 to 5 had never been sent. It now picks among the trades that were sent. The final audit still demands the whole stream, and every subscription is still checked for gaps. The seed stays, and seeds that passed draw as before |
| `PlantedBug.OUTSIDER_MOVES_THE_LEADER` and `DISPUTED_NODE_SERVES_READERS` | Their texts no longer matched the source once. Each plants the same mistake at the same place, and has the same check |
| `RecordedRequestsTest` | Changed after it failed. Three elections in a second had 118 requests resent from beyond the window of 64. The record rightly had each a second time, as `too_old`, which the client does not pass on. The comparison now leaves out a `too_old` row only behind its original. Every other row must still equal what the client was told |
| `StreamTest`, a trim across a restart | Stricter, as checked by a model that did not write it. Its one history had stopped catching `TRIM_FORGOTTEN_AT_A_RESTART`. It keeps that history and adds nine, passes on the real code, and fails with the bug |

Another model read the changes to `Buster` and `PlantedBug`, and found them as strict.

`RollingUpgradeTest` failed too, and is unchanged. The client demanded a name in every challenge of version 3, so the next link version could not have had a server without one.
A server whose certificate names it must still give that name.

A model that wrote neither change read both, and ran nothing.

| Change | Verdict |
| --- | --- |
| `RecordedRequestsTest` (e78fcea7) | **The test was wrong, and its replacement is slightly looser than it need be.** The record keeps numbering errors by design, and the client hides `too_old` while the original's answer is to come. The manual had said that an unchanged resend is left out, and the same commit narrowed that. A lost request, a wrong answer and a request applied twice still fail. But any number of `too_old` rows now pass behind an original, even within the window of 64. `OmsModel` and the simulator's `AccountRecord` check that window in answers, not in the record. Since tightened: a copy is skipped only once its account has a row numbered 64 higher |
| A challenge without a name (84e4bd17) | **It allows no new relay.** A server could always leave out its name by choosing version 2. The guard is the comparison with an edge certificate's name, which is unchanged, holds for every version and precedes the proof. A proof signs the whole challenge, and no server of this release gives a nameless one of version 3, so such a proof opens no link. Without TLS, nothing stops a relay, before or after |

## Halts without clocks

[O26's fix](bug-o26-old-resume-beats-later-halt.md) changed two cases of `HaltsTest`. Both are judged [below](#changed-after-581b88f3).

| Case | Change |
| --- | --- |
| `aHaltThatComesLateUndoesNoLaterResume` | The same demand. It now sends the halt as the command does, with one ID for both groups, and twice |
| `aHaltThatOnlyALateGroupHadUndoesNoLaterResume` | **Reversed on purpose.** Without clocks it is O26's own case, so the halt now stands. A new case demands that a resume which reaches that group too ends it |

## The audit's reader of Kafka

`testing/audit/topics.py` did not know a trade's fees, a fill's rates or a cancel's reason, so every audit on Kafka failed at the first record.
It now decodes them as `docs/reference/streams.md` says. Whole rows are compared, as before.
Another model read the change against the manual, ran nothing, and found it as strict: a surplus field still fails.

## Changed after 581b88f3

Checked by a model that did not write them, through **61cb3582**. It read every diff of an existing test, checker or generator that was more than a move or a new name.
No test method or planted bug was deleted, and no fault test's limits, timing, workload or seed were changed.

| Test | Verdict |
| --- | --- |
| `HaltsTest.aHaltThatOnlyALateGroupHadUndoesNoLaterResume` | **Reversed, and rightly.** It contradicted O26's test, in which matching gets the same messages. A `resume` that succeeds cannot be undone by an older halt: it stands behind that halt in every group's stream, and needs the answer "open" from each. `noOlderHaltUndoesAResumeThatHasSucceeded` now tries every order with three groups. What is given up was never released: a resume that failed, or that a Java program sent through one group alone, no longer ends a halt that waits in another. The manual now says both |
| `HaltsTest.aHaltThatComesLateUndoesNoLaterResume` | As strict for the command. Two halts that share no ID fall under the row above |
| `ReferenceMatcher` | It follows the same rule, still from its own history |
| `RelistedResendTest`, and the clock that falls behind in `HaltsTest` | Stricter: three expected failures must now pass |
| `RecordedRequestsTest`, `SitesTest`, `ApiTest` and the audit | Stricter |
| The audit's delay lines | They add the same delay, and no longer fall behind it |
| Spin's three cases of `transactions.pml`, and the deleted benchmarks | They checked nothing that the product does |
| `PlantedBug` | Only paths and names |
| The others | Only additions, names, arguments or shared fixtures |

Four new tests were then run against mistakes made on purpose, and each failed at the expected line:

| Mistake | Test |
| --- | --- |
| A resend is not counted again in another holder's ticks | `MovedSymbolTest` |
| The API forgets a symbol's former holders | `ApiTest` |
| A ledger lets a read key accept a gap | `MissingRequestsTest`, which had not tried that |
| `verify` ignores copies of the record that differ | `MissingRequestsTest.soundCopiesThatDifferFailVerify`, added for it |

`verify` compares two copies only where parts of both end at the same ID.

## The audit and the last expiries

The simulator's audit [began too soon](bug-audit-before-the-last-expiry.md). It now also waits until no order has an expiry, within the same limit, and demands all that it did.

## Changed after 61cb3582

Checked by a model that did not write them, through **b6729075**, by reading.

| Test | Verdict |
| --- | --- |
| The simulator's wait for expiries (e87f3d07) | Changed after three seeds had failed. **The test was wrong, and its replacement is as strict**: no check, limit or draw changed, and an order that never expires now fails. But it moves a lagging matching clock up to the last expiry, so those seeds' closing trades no longer meet that lag. Their trades among the faults still do. It does not bound how late the cancel comes |
| The audit's checks that throw (3696b7f8) | As strict. Such a check is a breach, and such a planted fault is missed. Either fails the run |
| `ReferenceMatcher`, the audit's `rulebook` and `StopsDueTogetherTest` | The two models follow M31's fix, and its expected failure must now pass |
| `ContainersTest`, `SitesTest`, `UpgradeTest` and their fixtures | Only additions and shared steps |
| The operations module's `LeftBehindTest` | As strict. It now asks for one gateway, since the four of a large host overran its block of ports |
| `StoredCluster` | As strict. It unpacks two kinds of folder as private, and only the fixture of 0.5.0 has them |

## Changed after the release's audits

Each was checked by a model that did not write it.

| Test | Verdict |
| --- | --- |
| The audit's drop-copy check | Changed after it had failed. **The check was wrong**: it runs after a restore, where the manual puts the generation in front of an OrderID. It is still exact |
| The audit's auction price | Changed after it had failed. **The check was wrong**, in a case that [the manual left open](release-0.5.0.md#the-audits). It still demands one price. Transcriptions of the manual, the check and the product agreed on 150,019 random books |
| `HaltsTest.assertEverywhere`, `MissingRequestsTest` | At least as strict |

## Changed after 0.5.0

Checked by a model that did not write the changes, from db272a86 through **c37f73cc**. It read every diff that takes a line from a test, checker or model, and ran what it changed.
No other model has checked its own changes yet.

### Loosened, and restored

| Test | What had gone | Now |
| --- | --- | --- |
| The simulator's `DeadlinesTest`, wrong clocks | Changed after it had failed: another trader went first, which hid that a venue's first order is now cancelled | The first order has its own cases. Six pass, and two are expected failures: [ground-2](bug-ground-2-first-order-cancelled-by-a-clock.md) |
| `FinalAudit` | It took any time that order management sent with a block as an excuse for a cancel, and never demanded such a cancel | **In part.** An order that was late in every sending must be cancelled. While no replica's clock has jumped, that time may be ahead by no more than the run has lasted. The first try allowed no lead, but the product's is up to 109 ms, as are the deadlines that it judges. So a time that is seconds ahead is still believed |
| `OldReleaseRefusedTest` | The leaders' refusals of an old gateway and an old member were matched by words that earlier commands had already put in the log. It no longer waited for the new gateway to be healthy | Each refusal must be logged after that node's start, and the wait is back. The log no longer names the refused node, which cannot be asked |
| `UpgradedVenueTest` | That a bust is refused until an upgrade from 0.4.0 has ended | Asked again, while a gateway holds the new rules back |
| `PreviousReleaseTest` | That `add-feed`, `add-group` and `rotate` are refused under rules 4. `UpgradeFrom040Test` has them, but there the handshake refuses first | In `UpgradeGateTest` |
| The simulator's `LeftBehindTest` | A new wait came before the checks of memory and files | It comes after them |
| `ClientOrderIdsTest` | The count of open orders. The old share of a half was wrong: the manual promises 62% | Counted again |
| D2 | It passed on any failed assertion | It names its symptom, and `KnownBug` now demands one |

### Looser, because the product does less

| Test | What is no longer shown |
| --- | --- |
| `PreviousReleaseTest`, `PreviousReleaseOnKafkaTest`, `RollingUpgradeTest` | That new rules start beside an old gateway or ledger. That was backup-3's cause, and `UpgradeGateTest` demands the opposite. The load and its checks are unchanged |
| The first two, `KafkaConsumersUpgradeTest`, `BenchTest` | Anything of 0.4.0 that runs beside this release, which refuses it. The same steps run from 0.5.0, or with a stop. The rotation of the secret moved whole to `UpgradeFrom040Test` |
| `MassCancelTest` | A queue of at most 10, which is now 11. The old bound needed the refusal that stress-3 fixed. Each account can take one such place, and is then refused in healthy groups too |
| `RecorderTest`, retention | That a quiet day goes on time. Its days have 400 requests, not 50, since the old test demanded the loss of the only census. `RecordGapsTest` has the quiet venue |

### As strict, or stricter

| Test | Why |
| --- | --- |
| `MembersTest`, the rebooted founder | Reversed in part, and rightly: it demanded a wait for a node that runs, which is raft-4. The wait for two that are down is still demanded |
| `OldRollTest`, two planted bugs, `recovery.pml` | Every old case and assertion stays. The bugs and the model follow raft-5's rule. They were not run |
| `ReferenceMatcher`, matching's `Venue` and `VenueFlow` | They follow rules 6, compare one more field and draw more amends. The reference had copied two of the product's mistakes, so for stops and auctions it no longer describes rules 5 |
| `Auctioneer`, `MarketsTest` | Settings go only to `oms-1`, which now owns them. The other groups must learn them, under the same checks |
| `OpenVenueTest` | `auction` is one step, so the notice between its two is gone. The list is still exact |
| `RequestRecordTest` | The gap that it expected was J1. The rows are demanded now, and the old assertions stay for a trimmed branch |
| `EngineTest`, `FixSessionTest`, `Firm` | The same assertions. The tests now say when the socket was empty, which the engine used to infer |
| `SubmitterTest` | The same 10 ms, on the early side |
| S12 in `LongFetchTest` and `MuchOutputTest`, O3 | Three expected failures are assertions |
| K10, L15, N7, O7, R15, R32, S15 | Each names its symptom |
| `OmsModelTest` | 60 tries for five earlier rules, where four had 40 |
| `Nemesis` and the simulated world | New faults come only above seed 50,000,000, and draw nothing below it |
| M18 in `MembersTest`, and O3's heir | Both expected failures are assertions. `MembersTest` and `OldRollTest` now run a second group, without which no rebooted group elects. A new case demands that wait |
| `TickerTest` | Its old cases leave out the new `WATCHED` message, which two new ones check exactly |
| The others | Only additions, arguments, versions or moved fixtures |

## What was looser in 0.5.0

The same model went through the earlier rows of this file that were left looser.

| Test | Verdict |
| --- | --- |
| `SecondFollowerTest`, 800 ms | **Restored, and it fails**: [ground-1](bug-ground-1-quiet-logon-waits-for-a-frozen-follower.md). The 800 ms are still demanded too |
| `RecordedRequestsTest`, late copies (C1) | Without its filter it would fail only when a failover happens to resend enough. So `RequestRecordTest.givesARequestOneOutcomeHoweverLateItIsSentAgain` stages that resend, **and fails** as expected. The filter should go with the fix |
| The audit's probes | They come back when a starved gateway sends them away. In binary only that cause is excused. FIX names none, so there one bare close of a session is |
| Deadlines and production's flags | `DefaultsUnderFaultsTest` has both, under kills and freezes, and bounds each fill's time from outside. 64 further seeds have the 5 s default. The audit's traders give deadlines from their first request again. The simulator still believes a forwarded deadline's value, and the audit's FIX sessions still give none |
| Seeds that halt or lose a group | **Restored**: 460 more, so 614 in all |
| An expiry's cancel | `ExpiryTest` holds it to the manual's half second in a quiet market. Among faults nothing is promised |
| The audit's take-over | **Restored** but for the one refusal that the manual allows, which it now knows by its words |
| `load` takes accounts over again | Still looser. The simulator's traders, `SteadyTrading` and `DefaultsUnderFaultsTest` do not, and the last reconnects after both gateways are killed |
| `GreedyCaller` | **As strict; the guess was wrong.** In `SharesTest` all 1,101 answered retirements of its own name succeeded. They name new streams, as they did before, so nothing can overtake them |
| `MaintenanceTest`, `RepairTest` | The old assertions were wrong, since an election may follow at any time. `PreviousReleaseTest`, whose leaders change only on request, shows that the chosen one still leads. `handover`'s retry still has no test |
| a265bdae | `LedgerTest` now has it |
| `KafkaClusterTest` | Nothing promises that `status` has a new consumer at once |
| K1 and K19 | As strict as the manual: repeats but never a skip, and synced offsets or an alarm. The old assertions need the deleted `Sighting` |
| Keyless consumers under 0.4.0, K21, K22 | The first cannot be staged, since 0.4.0 is refused. The others assert what the manual promises: nothing is deleted until the names are confirmed |
| `HaltsTest`, the reversed case | Its old demand is back as C4, an expected failure in `SharedSettingsTest` |
| Seeds 78 and 2056 | A seed cannot be put back, since each change of the product draws anew. `MuchOutputTest` stages 2056's case and must now pass. Seed 78's failure stays unexplained |
| A post-only amend in an upgrade | It may go either way only as rules 5 start, so the rolling upgrades from 0.5.0 are exact |
| `PreviousBytesTest`, prefixed noise | As strict as it can be: 0.4.0 cannot read a prefix |
| The audit and a binary report's last fields | Still looser. It checks fees in the streams and statements, not in binary reports |

## Changed with the fix of S15, and beside it

A model that wrote none of them read the changes from c37f73cc to 5a035763. It ran no test.

| Test | Verdict |
| --- | --- |
| `SlowLinks` | Four steps a commit are right, but the way to traders had one too many. **Restored** |
| `SecondFollowerTest`'s poll | 394 us was fitted to a measurement, and 1 us from "slow". **Restored** to 385, on quicker simulated disks |
| `ReplayTest.outputDoesNotWaitForAFollowersReplay` | S15 withdraws that promise, but its heir gave the election 60 s. **Restored**: the processor stays slow, the replayed state must be agreed within a second of `status` ceasing to name the replay, and output gets the old second from there. A first try timed from `applied_index`, which itself waits for the election, and gave a replay of 22 s only 20 |
| `ReplayTest.aSnapshotOfAStateThatWasCompared...` | Deleted as the bug's behaviour, wrongly: this is lost availability. **Restored** with the same staging: no leader while both others replay, and then the same two bounds for agreement and a leader |
| Planted bug `CHANGE_WHILE_IDLE_UNNOTICED` | Its code was still there, unguarded. **Restored**, with a new case in `DivergenceTest` |
| `UNCOMPARED_STATE_LEADS`, `LEADER_WAITS_FOR_A_REPLAY` | Rightly gone with their code |
| `TextFuzzTest` | The old one was wrong, since the manual allows that refusal. Slightly looser: it retried without a bound, where one retry after an unanswered logon will do |
| The other cases of `ReplayTest`, `ExchangedDigestsTest`, `SparesTest`, `GuestConsumerTest`, `LostListingsTest` | Outdated, and as strict now. S15's own case is stricter |
| `LastPricesTest` | The old one wrongly demanded admin-1. As strict, though it could also look for a trade after the restore |
| `LeftBehindTest`, `OldReleaseRefusedTest`, `HandshakeTest`, `DailyStatementTest`, `ClientOrderIdsTest`, `UpgradeGateTest`, `FinalAudit`, `StreamRecord`, `Wiretap` | Stricter |
| `UpgradedVenueTest` | Stricter, though `up` no longer starts the whole upgraded venue there |
| `BusSharesTest`, `ReportSorterTest`, `OmsBenchmark`, `Simulation`, `aFrozenFollowerIsLeft...` | They only follow a new API |

## Changed with the later fixes

Another model that wrote none of them read the changes from fa20cc65 to 0fb0e44b, and the first six below. It ran no test.

| Test | As strict? | Why |
| --- | --- | --- |
| `PreviousReleaseTest.install` | Slightly looser, with cause | Up to five stagings, only after a logged giving way; one must still pass both old assertions. An abandoned staging is not checked for `installed a snapshot`, though it could be |
| `TextFuzzTest` | Stricter than at 5a035763 | One retry, where there was no bound. It sleeps 1 s first, and does not check that a logon came just before |
| `ReplayTest.theElectionWaitsFor...` | Stricter than at 5a035763; 1 s looser than the verdict | The election is now tied to the replay's end, on a processor that stays slow. The two bounds add up |
| `LostSettingsTest` | Stricter | admin-4's mark and `setup`'s copy are gone, and `history + 2` is back. Three expected failures ("nothing went to matching") became real admissions and a trade, with four new refusals |
| `InterruptedMovesTest` | Yes, as before 1.19's first fix | The revert dropped a kill and the wait for trims under load. Since fa20cc65 it has only additions |
| `LostListingsTest` | Assertions yes; **workload easier** | `I2` is exact, and `book I1` is new. GTC became IOC because the product now refuses that past book: lost availability (moves-3, desk-5), which this test no longer shows |
| `ClockReturnsTest.aLogThatIsReplayed...` | **Looser** | `crash` became `cutPower`. The old steps (processes restart under clocks set back) now look like a return, by design; D2's journal has it under Cost. **Restored** as an expected failure |
| `MembersTest`, the bus | Stricter | The expected failure is an assertion, with the same 10 s. But the new `aBusThatNobodyAnswers...` demands that the false leader leads, so M18's rest passes as right behaviour |
| `MassCancelTest.waitingCannotFill...` | **Looser bound**, by design | Exactly 14 waiting, where it was 11, and `TOO_MANY_ORDERS` as well. The overdraft is now the account's share of open orders, not one. Results are now delivered in the loop. It adds the release, and a bystander |
| `MassCancelTest.aFullQueueRefuses...` | Reversed, rightly | The old refusal broke "other instruments trade". 20 rounds, with exact counts |
| `KafkaLostTailTest` (J7) | Stricter | Same ID 300, now awaited (the sweep is every 5 s), and an audit |
| `KafkaStaleBrokerTest` (N7) | Stricter | A whole topic in place of an alarm. `KafkaContinuityTest` has the alarm for a running leader; a *new* leader's alarm is no longer asserted here |
| `UnconfirmedSnapshotTest` | Stricter | agree-1 is asserted. The diverged case awaits another log line, keeps its assertion, and runs twice |
| `PlantedBug` (two) | Yes | Same faults and tests, at the code's new place. They now answer twice, so a test could catch the duplicate instead of the early answer |
| `FlippedBitTest` | Stricter | Same seed. It allows the flipped node to stop as diverged, and checks which did |
| `SlowLinksTest`, `SlicedEntryTest` | Yes | Same values through helpers (300 ms, no restarts; 300,000 orders) |
| `SecondFollowerTest` | Stricter | 150 ms implies the 800 |
| `RecordedRequestsTest`, `RequestRecordTest` | Stricter | The filter of late copies is gone; C1 and 1.17 are asserted |
| `TradesViewTest`, `ListingsTest` | Yes | A gap for every relisting. The view's case no longer changes the group, which the code no longer reads |
| `RightsTest` | Yes | Still exact. The API's key gains `GetBust`, a read |
| `DropCopyTest` | Stricter | Three orders and two restores |
| `FixSessionTest`, `OldDaysTest`, `SqliteTest`, `ApiTest`, `CleanCloseTest`, `DeadlinesTest` | Stricter | Expected failures became the same assertions |
| `GuestPublisher` | Yes | Its assertion moved to the caller |
| `audit/topics.py` | Slightly looser | `[:14]` drops `auction` and any later field unchecked |
| `audit/two-sites` | Yes | `keeper-primary` is now delayed too |
| The others | Yes | Arguments, visibility or a comment |

A model that did not write them checked three more. `UpgradeGateTest.whatNeedsNewerRules...` is as strict: its refusal names `oms-1`, which is now asked first, in place of `matching-1`, and both have the old rules.

The other two were changed after they failed. Both old tests were wrong, and both replacements are as strict. That model ran the second without the fix, and only read the first.

- **Seed 809** reported funded orders that never reached matching. The one message left over was a `Restrict`, which order management sent after the run had drained, while the balances were read. The first guess, a question about matching's time, was wrong.
  The audit now waits until matching has answered all that it was sent. Its checks are the same, and a message that never arrives still fails.
- **`WallClockTest.aCorrectionThatNoEntryShows...`** needs a log with no entry after the correction, and the fix of pulse-4 logs one. It now pauses order management meanwhile. It still fails without the fix of pulse-5.

## The last rows that were looser in 0.5.0

| Test | Now |
| --- | --- |
| `load` takes accounts over again | **Restored.** It counts those reconnects and warns of them. Every trial, open-ended load and test's `load` fails on one, except in `RepairTest`'s forced admissions, which must have some |
| `handover`'s retry | `HandoverTest`, which fails with one attempt |
| The audit and a report's last fields | Each fill's fee and its asset are compared with the matcher's, in binary and over WebSocket. A Kafka trade may have no unknown field, and no auction's mark on an instrument that has none |
| The simulator believed a forwarded deadline | It may be no later than the trader's, plus the time that its logon took and 10 ms. Seeds with a jump of a clock are left out. So are those with a slow processor, whose simulated clock runs ahead within a turn: that made seed 1000000198 fail by 27 ms |
| `PreviousBytesTest` | It compares with 0.5.0 too |
| Seed 78 | It passes when timed from 1 s at 509344d1, the commit that changed the timing. So it failed on code that was never committed. Of seeds 1 to 500 today, none is late to the traders. Seed 91 has one trade that reaches the ledger after 225 ms, where the bound is 218 and most take 185. The slow ones are spread evenly, and are up to about one round trip within a group slower. Why they are was not traced. The manual promises "about the sum" |

The audit had not run since 0.5.0, and two of its steps were outdated. Both were changed after it had failed:

- It resent a FIX account's orders in binary, without their client order IDs, which since fix-13 is rightly `other_content`. It now resends them whole, over WebSocket, and demands the original answers as before.
- It read bit 5 of a cancelled report as "maker". The protocol now gives it another meaning there.

That run also took 7.2 s to resume after a crash of every process, where 5 are allowed. The host's load average was about 200 on 32 cores, snapshots of 1 MiB took 3 s, and order management went through six more terms.
A later run on three Kafka brokers, with the two recommended settings, one group of each kind and 800 requests a second, resumed within 1.3 s. It failed only [the repeat of FIX cancels](bug-fix-13-other-client-id-is-resend.md).

## Where 0.5.0's looser tests stand

A model that wrote none of the changes read the diffs behind the section above, and found each stricter. It did not repeat the runs of seeds. For the older restorations it checked the present limits, seeds and flags, and otherwise took the verdicts in this file.

| Test | Verdict |
| --- | --- |
| The audit's probes | Restored. Over FIX, one close of any cause is excused |
| Deadlines | Restored by further runs, and the simulator bounds a forwarded one. **Still looser**: not with a wrong clock or a slow processor, and the older fault tests and the audit's FIX sessions give none |
| K1, K19 | **Still looser** than 0.4.0's, and as strict as the manual |
| Keyless consumers in an upgrade, K21, K22 | **Still looser**, since the product does less: 0.4.0 is refused, and no name returns by itself |
| `HaltsTest`, the reversed case | Restored for a resume that succeeds, in `InterruptedCommandsTest`. One that failed can still be undone |
| Seeds 78 and 2056 | Restored: timed from 1 s, and staged in `MuchOutputTest`. Seed 78 is unexplained. So is seed 91, which is late but not among the suite's 40 |
| Seeds that halt or lose a group | Restored. An expiry's cancel is bounded only without faults |
| `load`'s and the audit's take-overs | Restored. Trials and open-ended loads fail on one too |
| The optimising compiler | **Still looser**: three classes have it, one of them with faults |
| `SecondFollowerTest` | Restored to 150 ms, with no expected failure |
| `ReplayTest`, 6,500 requests | As strict. It was run with 5,000 again: no case found a diverged leader, and two failed only a precondition: that the replay still runs, and that two checks follow the divergence |
| Amends in an upgrade, reports' last fields, `PreviousBytesTest` | Restored for upgrades from 0.5.0, for fees, and for 0.5.0's bytes. The audit still ignores any later field of a binary report |
| The chosen leader, `handover`, a265bdae | As strict, or tested now. `status` is still awaited for a new consumer, which nothing promises at once |
| `GreedyCaller` | As strict |
| Six clusters at once, not ten | **Still an easier load**, though no test's limit changed. Why `verify` once gave up beside `statement` is unknown |

## Changed after 928d8fa5

The same model read every diff that takes a line from a test, checker, model or audit file, through **a27a1d68**. No planted bug or case of a model is gone.
No other model has checked its own changes, which only add demands. It ran them, but not the whole audit.

| Test | Verdict |
| --- | --- |
| `PostingTest` (J14) | **Loosened, and restored.** Either kind of copy passed in each case. A quick server's must be fresh, and a slow one's only late |
| `TraderPortTest.aDropCopyGetsAnotherSnapshot...` | **Loosened, and restored.** It ignored all reports before the last loss. They must now be those that follow the first snapshot. Its larger workload is needed for a second loss |
| The audit's bit 5 | **Loosened, and restored.** It was ignored outside fills. Now it is only in the cancel of an order that has traded |
| `InterruptedMovesTest` (vault-4) | **Loosened, and restored.** The demand that `up` is refused went with the expected failure. It passes |
| `LostDirectivesTest` (admin-3) | **Staged anew, and restored.** A load now came first, so no survivor of a venue that had never traded was tried. That passes too |
| `UnpostedEntriesTest` (desk-3) | **Reversed.** The undone withdrawal must be in the statement, where it had to be absent. As strict for the promise, since the whole statement must be the same at both sites |
| `SubmitterTest` (D4), `BrokerSessionsTest` | D4's bound now counts all that a node may keep, so one case needs a smaller retention to get its trim. A new case shows that the reports stay. J21 and heart-3 are asserted |
| The audit's resends of FIX orders | The old step was outdated by fix-13. The same answers are demanded |
| `RecoveredReadersTest` (R15) | The expected failure was wrong: it wanted a commit confirmed that could be lost. The wait and the later success are both asserted |
| `SilentLedgerTest` (J15) | **Easier staging.** The ledgers must now have run together since the last restart. The old steps, in which only a backup had read both, would still fail, as the journal says |
| `ClockReturnsTest` (D2) | **A weaker demand.** The false closing may be logged, if a reader then voids it. `DailyStatementTest` shows that no day is closed meanwhile |
| `KafkaRightsTest` (K10) | Stricter for the publisher. A stock consumer is no longer checked where the blocked topic had no message |
| `KafkaStaleBrokerTest`, `CleanCloseTest`, `PingTest` | The first two were changed after they failed, and had left their premises to chance: that the deaf broker leads nothing, and that no gateway sends a trader away. Limits and assertions are the same |
| `MarketsTest` (J17), `SharedSettingsTest` (J17, C4) | The old refusal was the bug, and stays for a named quantity. The two deleted expected failures are assertions in `MarketsTest` and `InterruptedCommandsTest`. J17's now first lets the group hear from matching |
| `ReferenceMatcher` | It believes order management's mark of a capped buy, which `MarketsTest` checks exactly |
| `MembersTest` | Stricter: M18's rest is an expected failure, where it was demanded |
| `RebuiltAccountTest` | Stricter. Its timeout doubled with its steps |
| `FixSessionTest`, `WaitsTest`, `RecordedRequestsTest`, `TraderPortTest` (readers-1) | Stricter: expected failures are assertions. The last waits for two parts, not four, since no second snapshot may come |
| The others | Only additions, arguments or shared steps |

## Seen to fail once

Both ran on three busy cores.

- `MarketDataTest.aRebuiltBookEquals...`: its trader was sent away by a gateway that got 2% of the processor time, and does not reconnect.
- `CleanCloseTest.fixMessagesBeforeALogout...` read no answer to its Logon. Its output was overwritten, and the cause is unknown.

## Checked last

A model that wrote none of these changes read them, from 928d8fa5 through 1e27e3ea. It did not run the audit.

| Test | Verdict |
| --- | --- |
| The simulator's `LeftBehindTest` | As strict. The old staging needed return-1 to get its snapshots. All 100 are still demanded, with the same bounds on memory, files and bytes. The operations module's only gained a case |
| `KafkaStaleBrokerTest` | As strict. The added elections keep its premise, that the deaf broker leads nothing. They do not make it reachable, and the limit and assertions are the same |
| `Wiretap` | **Slightly looser, rightly.** A cancel is now also excused if the deadline passed while the block was on its way. The simulator measures that time itself. What must be cancelled is unchanged |
| R15, in `RecoveredReadersTest` | **Another demand, and as strict for the bug.** The commit must outlast the bus's 20 s without failing, and then succeed. It need no longer succeed while `oms-1` is away, which would confirm what can be lost |
| `testing/audit` | Stricter for fees and for a Kafka trade's fields. **Slightly looser** in one bit: bit 5 is unchecked in the cancel of an order that has traded. FIX orders are resent over WebSocket, so none is resent in binary any more |

That model then took the rows that were still looser. No other model has checked these changes, which only add demands.

| Test | Now |
| --- | --- |
| J15, D2 | The old steps and assertions are back beside the new ones. They still fail, and are known issues |
| K10 | Restored: a stock consumer gets the whole history where the blocked topic had no message |
| K1, K19 | 0.4.0's demands are back, as expected failures. The first resumes after ID 196, not 200. The second resumes after 80, not 20 |
| K21, K22 | That a name returns is an expected failure again. So is a keyless consumer under 0.4.0's leader, whose refusal had been demanded |
| A keyless consumer in an upgrade | Restored: one reads and commits every result throughout `PreviousReleaseOnKafkaTest` |
| `RebuiltAccountTest` | 300 s again. It took 93 s beside the whole suite, and 130 s on three shared cores |
| Deadlines | **In part.** `DeadlinesTest` has slow processors beside its wrong clocks, and `InterfacesUnderFaultsTest` has deadlines over FIX. Random seeds with either fault still do not bound a forwarded deadline, and the audit's FIX sessions give none |
| The optimising compiler | **In part.** `InterfacesUnderFaultsTest` has it too. All tests were not tried with it |
| Six clusters at once, not ten | **Unchanged.** Ten never passed a whole run, and six replaced three. `verify`'s giving up is still unexplained |

`SqliteTest` demanded that a ledger without order management gives its holdings. That is the rest of wires-6, and now an expected failure.

## A last reading

A model that wrote none of them read the changes to tests from 1e27e3ea to f93d7401.

| Test | Verdict |
| --- | --- |
| Those of 30cbfb5b | As strict or stricter |
| `MarketsTest`, for ribs-6 | Demands less. Equal lots and cash from a Java or binary client still mean a buy by cash alone, and are reduced |
| `FixSessionTest`, for stored deadlines | Looser alone, and about as strict with `TraderPortTest`. Neither covers the wiring in `FixConnection` |
| `Wiretap`, and the simulator's healing | Slightly looser, with good reason |

## After the fixes for quoin and truss

A model that wrote none of them reviewed the changes to tests from a766cac7 to 26f343f3. No limit, timeout, workload or seed had changed.

| Test | Verdict |
| --- | --- |
| `Wiretap`, for [seed 60019358](bug-seed-60019358-checker-misses-a-slow-turn.md) | Looser, with good reason: a slow receiver's time with a block may excuse a late order's cancel. It still caught a wait that was overstated by 5 ms |
| `OldDaysTest` | At least as strict. It now waits until both ledgers have posted, within the same 120 s |
| `DaybookTest`, for [truss-3](bug-truss-3-entries-behind-an-excused-gap.md) | It demanded a statement whose balances were wrong, and now demands the failure |

Another model found that a98d6733 had deleted one case of `WaitsTest`, and dropped a Logon on the second from another. The first is [back](bug-mullion-1-a-padded-answer-seemed-a-step-back.md), and the second is an [expected failure](bug-mullion-2-4-fresh-fix-orders-seem-old.md).

## Changed for 0.7.0

A model that wrote none of them read every change to an existing test, checker, planted bug or audit file, from ed4e304c through **93ff2ddf**.
It found none that hides a fault. Verdicts are from reading unless a run is named. No other model has checked its own changes, which only add demands.

### Loosened, and restored

| Test | What had gone | Now |
| --- | --- | --- |
| `FinalAudit`, expiries | Orders now expire by the latest possible date. The audit excused *any* early expiry once any replica's clock had jumped, either way, or its processor had been slow. With the sign of the doubt dropped, 32 seeds with expiries, `ExpiryTest` and `ClocksInOutagesTest` all passed | **In part.** `DisputedDateTest.noOrderExpiresEarlier...` bounds it to 100 ms in five cases, and fails for that bug and for a doubled doubt. The seeds still have no bound |
| `StockConsumer.readAll` | It passed over a later topic's repeats by their IDs alone | They must be the same bytes, as in `testing/audit/topics.py`. `KafkaLostTailTest` and `ForcedOnKafkaTest` were run and pass |

### Looser, because the product does less

| Test | Verdict |
| --- | --- |
| The upgrade tests | 0.6.0 is the previous release, and nodes of 0.5.0 must be refused. Demands on a group that serves under rules 4 or 5 are gone, with one planted bug. `OldReleaseRefusedTest` tries no command of 0.5.0 |
| `UpgradeFrom040Test`, `UpgradeGateTest` | `add-feed` and `rotate secret add` were no longer refused beside 0.4.0. The guard had been deleted. **Restored**, with its two assertions |
| `PreviousReleaseTest`, its twin on Kafka, `RollingUpgradeTest` | Order management's rules now wait for matching, so matching goes first. `UpgradeGateTest.orderManagementWaitsForMatching` has the other order |
| `MembersTest` (M18), `KafkaLostOffsetsTest` (K19) | **Reversed.** Each expected failure now demands the old behaviour, which the fault model names. Neither case was fixed |
| `DailyStatementTest` (D2) | **Reversed.** A day that was closed in advance stays as it is, and the entry must be on a later day. `DisputedDateTest` shows that a jump closes none. `DatePropertyTest` allows ten minutes for each reboot of a whole group, as the guarantees say |
| `KafkaContinuityTest` (N7) | **A weaker demand.** The manual's consumer must get each ID once. The topic itself may still be out of order |
| `KafkaLostTailTest` (wires-4) | A later topic repeats all from the trim point, and a stock consumer sees those repeats. A loss before that point is still only an alarm |
| `LostResultsTest` (doors-6) | It wanted a point that no data gives. `MarketHistoryTest` and `TradesBeforeAnOldRestoreTest` demand a refusal instead |
| `RecoveredClaimsTest` (latch-3) | A stopped group is now a refusal, which is asserted. The claim and the revocation must still arrive, from a group without a leader |
| `PostgresTest` | Its role needs one more documented right |

### Slightly looser, and not restored

| Test | Verdict |
| --- | --- |
| `Wiretap`, `SendersTimes` | Stricter in what must be cancelled, and forwarded deadlines are now checked under wrong clocks. Looser in what may be: the checker believes the sender's token and time, where it measured the wait itself. A token that was 15 ms too old still failed `SlowTurnTest` |
| `WaitsTest` | Its model checks every order against its true time, which is stricter. But its window always reopens within 490 ms, just inside the 500 ms that `Waits` assumes. The orders of a firm that answers no TestRequest must now age after a burst |
| `HeldOutputTest` | Seed 70003738 no longer reaches the stall, so it is staged. A planted bug shows that the staging finds it |
| truss-4, M18, J15, N7 | What is left of each is a known issue with no expected failure |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| `SilentGroupTest` | Changed after it failed, and the test was wrong. The wait only finds the moment for the fault, and checks every 10 ms could miss each look. It now has 1 s, not 20 s. The faults, the 16 s and the assertions are the same |
| `OldRollTest` | Matching now remembers the roll and would prevent the false leader, so its disk goes back too. The assertions and all nine planted bugs stay |
| `PlantedBug`, two cases | They were pointed at new cases of `OldRollTest` and `ReplayTest`, since a second guard now covers the old steps. The old tests stay, with the same assertions |
| `FlippedBitTest` (S15) | Stricter: one alarm that names the memory, then the stop, and unchanged balances |
| `SitesTest` | The same cuts and sums. It must leave out the second copy, or the cuts would be mended |
| `RecordGapsTest` | The old steps' answer was skew-2's guess. A new case demands the refusal there |
| `DailyStatementTest.aMakersFill...` | One number of its staging changed, since no backup has two groups at different results. The assertions are the same |
| `RestoredOntoEmptyLedgersTest`, `ContainersTest`, `SilentLedgerTest`, `KeeperFaultsTest`, `GivenUpArchiveTest` | Refusals and warnings became right answers, which are asserted, mostly with `verify`. crate-3 moved to real processes. A refusal for a silent ledger's rows is still demanded |
| `ClockReturnsTest`, `WallClockTest`, `TransitTest`, `StepsBackTest`, one case of `FixSessionTest` | Gone with their mechanisms. Their successors compare with the simulator's true time. Order management's old `DeadlinesTest` cases still run, under rules 6 |
| `Exchange.endExpiries` | Stricter: it no longer moves matching's clocks to end orders |
| The others | Expected failures that became assertions, new fields, or only additions |

### New tests, tried against bugs

Their authors had not seen these fail. Each bug was one edit, compiled apart and put ahead of the jar. Unchanged, the tests pass.

| Code | Bugs | Caught |
| --- | --- | --- |
| `Logon`, `Engine`, `Timestamps` | A test Logon or an old one is taken; a wait in the socket ages it; a later Logon is unchecked; a leap second is refused | 5 of 5, by `LogonTest` and the session's tests |
| `Waits` | An empty socket or any answer ends a backlog; no answer does; an answer counts from its arrival; nothing is asked while messages are held | 5 of 5, by `WaitsTest` |
| `KeptLog` | The synced index is not written; a restart or an append lowers it; an unknown extent counts as whole | 4 of 4, by `KeptLogTest` |
| `RemoteClock` | No drift; a clock that stood still is not read afresh | 2 of 2, by `RemoteClockTest` |
| `CutoffPlanner` | Groups need not be at rest; several count as one; a change counts without its trade; another history counts; a later opening is ignored; rows behind the stated end are ignored; a group that is behind the backup is believed | **5 of 7**, by `CutoffPlannerTest`. The last two passed. The very last also passed `RecoveredDaysTest`: the comparison that follows mostly implies that check |
| `CountedRecord` | Unknown ranges count; rows inside an old restore's gap are ignored; a block runs on past the cutoff; rows that end before the cutoff lack nothing | **2 of 4**, by `LostRowsTest` and `RecoveredDaysTest`. The new `CountedRecordTest` catches the last two |
| `DeadlineClock` | A new leader goes on from the logged tick; the first tick after an upgrade ignores how far matching's date is ahead | **1 of 2**, by `TickTest`. The second also passed `DeadlinePropertyTest`, and has no test of its own |

## Changed with bus outages and snapshots of changes

Checked by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `IsolationTest`, the two cases of `bus-2` | **Looser, because the product does less.** The old ones demanded every trade of `trades-1`, and the new ones only those before the first that waits. They are stricter about settlement. [The trial](trial-tdepth.md) has the ways to avoid it |
| `FixTest.aReplaceKeepsItsClOrdId...` | Slightly looser. The gateway's half is now a unit test with reports made by hand, so order management's forgetting is no longer tested with it |
| `SitesTest.aPromotionKeepsACutOfEveryGroup...` | Slightly looser. The same assertions moved to one staged fill, with no load. They now demand exact counts |
| `LostRowsTest`'s expected failure for slow-1 | Rightly gone: its restore read no row, which is now outside the fault model. `SetTimeTest` demands the same statement if the ledger survives, and only a refusal if it does not. A promotion has no test |
| `RefillTest`, `FixMeaningTest`, `ApiOutageTest`, `KafkaClusterTest`, `UnconfirmedSnapshotTest`, `EACH_TUTOR_RESTARTS_THE_FETCH` | As strict. Only the staging changed |
| `TraceTest`, `ReclaimerTest`, the audit's amends | Stricter: one more line; a rename must not wait; funds must come back without the bus |

| Planted bug | Failed |
| --- | --- |
| A result is read from an earlier term, or from a leader that shows no origin | `ResultsOriginTest`'s case for each, and no other |
| A restore does not name a lone expiry; it saves no lone trade; a forced admission ignores received results | One case of `UnpublishedResultsTest` each. In the last, the receipts still refused the survivor, so no test has a result as the only witness |

## Changed with applying while syncing, and just before the release of 0.7.0

Checked by a model that wrote none of them. The verdicts are from reading, except where a run is named.

| Test | Verdict |
| --- | --- |
| `KeeperDamageTest` | **Was looser, and is restored.** Its wait took a standby with any lag. It again wants under 5 s, and passes |
| `FixTest.aReplaceKeepsItsClOrdId...` | **Order management's half is restored** in `AmendTest`, which fails if a late cancel loses its sequence. The two halves still do not run together. A real amend always names its cause, which the gateway's hand-made report does not |
| `SitesTest`, `IsolationTest` | Not restored. A paused bus no longer holds results back, so the old stagings show nothing. The second needs [a change to the product](trial-tdepth.md#a-dead-bus-group-now-delays-the-others-trades) |
| `UnconfirmedSnapshotTest`, `DivergenceTest`, `FirstBatchTest`, `EarlyApplyTest.aCutDuringAStretch...` | As strict. Only the staging changed |
| `OldRollTest.soDoesOneThatAlsoMissedManyElections` | As strict. Three of five members run, so whoever leads needs the lagging member |
| `ForesightTest`, `RunsTest`, `TestOms` | Gone with the look-ahead. `TestOms` compares whole images after an undo, where it compared digests. It skips the undo when the rules start among its inputs |
| `DIGEST_IN_AN_ACKNOWLEDGEMENT_IGNORED`, `Nemesis`, `StepsTest` | The same bug and scenario; one more fault; lower limits |
| `SharedTradingTest`, `WebSocketTest` | Stricter: the new last column must be empty, and a listed order must have its type |
| `PostingContract.execute` | As strict. Only the tests' own statements begin as a ledger's do, and the database's default stays serializable. The wait for a dead ledger's row now has a ledger's 5 s |
| `MarketHistoryTest` (candles-1) | An answer for times before a gap became a refusal, as in the product. Later times must still be answered |
| `MarketBuysTest` (shop-1) | Stricter: it runs under rules 6 and 7, and the first must not guess |
| `SharesTest`, full disks | As strict. It waits for the leader to say that the room for refusals is used up, where it guessed 17 s. The assertions are the same |

## Changed with the queue of stretches

Checked by reading, by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `IsolationTest.assertThatTheFirstGroupsTrade` | As strict. It still wants five rounds with settled trades, now out of at most ten. A round without one cannot hide a stall, since every round must publish new orders and receive all new results |
| `SubmitterTest.theHeaviestKeepsUpAmongManyThatAreShed` | Stricter: 150 ms for 500 |
| `STRETCH_DELIVERED_BEFORE_IT_IS_APPLIED` | The same bug, planted where that condition now is |
| `RecorderTest`, sealing in turns | Rightly gone with the mechanism. The file is again as it was before |
| `SnapshotsOfChangesTest` | Stricter: it also copies in spare time, and no assertion changed |

## Changed after 0.7.0

Four models that wrote none of the changes read them, from 8bb44029 through 0ef51054. Later changes to tests have had no such reading. Tests that only gained cases are left out.

| Test | Verdict |
| --- | --- |
| `SessionCasesTest`, three cases | As strict, for a changed rule: a well-framed message is rejected, where it was ignored |
| `FixFramerTest`, one case removed | `ExactOrdersTest` is wider, and again tries every size of read. It meets a BodyLength that is off by one only by chance |
| `UsualOrdersTest` | It checks the CheckSum itself now. `ExactOrdersTest.soIsAPlainOrderWithAWrongCheckSum` shows that the quick path is guarded |
| `OmsModelTest` | As strict. Rules 1 to 6 keep their cases, and rules 7 have their own |
| `DailyStatementTest`, two cases | They printed a day with no closing, which was dial-4. One adds the closing. The other has exact lines, and has lost its comparison of before and after |
| `RecordPropertyTest` | Slightly looser. It stops curating while a failed peer is awaited, which the product used to call mended. No assertion changed |
| `PostgresTest` | The restricted role is also granted `pg_inherits`. A role with only the grants of 0.7.0 is not tested |
| `SurvivorTest`, `later-backup.sh` | As strict. They start a silent node, or name it lost |
| `BenchTest`, `PreviousBytesTest`, `PreviousReleaseTest`, `PreviousReleaseOnKafkaTest`, `SiteReturnTest` | The same checks against 0.7.0, so no longer against 0.6.0 |
| K19, N7 and JN-14 | Their expected failures are back |
| `SimDisk` | It called a failed write of the log a failed sync, and the real disk did not. The product now does too (ff4a29f9), with no test on a real disk |
| `KafkaCoordinatorTest.aCoordinatorThatIsStuck...` | It failed once because Kafka's coordinator was no longer stuck, after every publish had succeeded. The cause is not confirmed. The staging is now judged after both leaders, with the same assertions and at most six restarts. A fifth model accepted that, and noted that a publisher which only sometimes frees the coordinator would now pass |
