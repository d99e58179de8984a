# A bus that lost its tail forgot revocations, consumers and commits

Found by a model that put all members of the built-in bus back on disks that were seconds older. Keys that were revoked in
that time worked on the bus, and a consumer that was registered in it was gone, so its trades were trimmed. A confirmed commit went
back, so `open` repeated messages from before it.

**Cause.** Senders refill only streams. Revocations were sent to the bus once, and cursors were nowhere else.

**Fix, for revocations.** Every member of the bus asks `oms-1` for them when it starts and refuses those keys, and the leader logs what is missing (`NewBus`).
A member that could not prove its disk serves no outside key until it has the answer. A restore and a forced admission need the bus while order
management is away, so they make a key of their own from the cluster's secret, which no command prints.

**Fix, for consumers.** Under rules 4 the bus's leader copies its consumers, and the cursors of those from outside, to `oms-1` (`ConsumerCopy`). It confirms a registration, a commit or
a retirement only once the copy has it, or once the trim margin has passed, beyond which no tail may be lost. A member that could not prove its disk first
recalls the copy, and until then trims nothing and answers no consumer. A recalled cursor may be ahead of the refill.

The first fix left five ways. A second model showed the third and the last on real processes:

| Left | Now |
| --- | --- |
| An admin key was served after 3 s, and any key by a member with no leader | Neither ends the wait |
| The copy was made after the answer, and had only names | It comes first, and has cursors |
| The doubt was in memory, so a restart after the readmission ended it | It is a file, `unchecked` (`DiskDoubt`) |
| Streams of groups that were added since the bus started were not copied | The streams come from the bus's state, not from its file |
| A survivor with a sound but stale disk led after a forced admission, and overwrote the copy | A new era is a doubt too |

Three more models tested that, and found:

| Left | Now |
| --- | --- |
| The cluster's own names were not copied, so a lost tail took `add-group`'s registration of `oms-2`, whose results were later trimmed unread | Their names are copied. Order management also registers again when its commit finds no cursor |
| A member that was cut off while the others lost their tail had no doubt, and led | Every member that votes in an election by all members is in doubt. The request for the vote says so |
| The recall only added, so it brought back a retired consumer | Each registration has its own time (`Lives`). Both sides list those that have ended, and a retirement on either side stands |
| Consumers of `publish` keys' streams were not copied (from reading) | They are |
| With a margin over 30 s, `open` and `commit` timed out while `oms-1` had no leader, blamed the bus, and did so again when repeated | `open` waits for nothing. A commit fails after 20 s and names `oms-1`, and its margin runs from the first try |

| Option that lost | Why |
| --- | --- |
| Take the names from the side whose count of registrations is higher | A rebuilt bus counts from 1, so a restored copy would retire its consumers silently |
| Confirm a commit after 20 s whatever the margin | It would confirm what may be lost |
| Always confirm after the margin | Every commit would take 5 s |
| Have the client write to both groups | Earlier clients would not |
| Recall at every change of leader | A failover of the bus would wait for order management |
| Always ask `oms-1` at a start | A mere restart of the bus would stop its readers while order management is away |
| Let admin keys only read meanwhile | A revoked one would read every transfer |

The bus remembers 1,024 retirements, and the copy 32. Beyond those a retired consumer can return; it holds the trim, and `status` names it.

With a margin over 20 s, `commit` then still failed, although the manual said that it takes the margin. Confirming it sooner would confirm what may be lost.
So `StreamConsumer` repeats the call on that one error, until it is confirmed or the consumer is closed. It can now block for as long as the margin.

**Tests.** In `RecoveredReadersTest`: the two that begin `aBusThatHasLostItsTail`, `aBusWhoseSurvivorMissedARegistrationRecallsIt`,
`aLostTailTakesNeither...`, `aMemberThatKeptItsDisk...`, `aRetirementThat...`, `aConsumerOpensWhile...`,
`aBusMemberInDoubtServesNoReaderOnceItsLeaderIsGoneToo` and `aRegistrationIsConfirmedOnceOrderManagementHasItOrTheMarginHasPassed`.

**Cost.** After a reboot of the bus, every key and the trim wait until `oms-1` has a leader. An outside consumer's commit takes up to 10 ms and a commit in `oms-1`
longer, or `trim_margin_ms` while that group has no leader. It adds at most 100 entries a second to that log. The commits of the cluster's own consumers do not wait.
