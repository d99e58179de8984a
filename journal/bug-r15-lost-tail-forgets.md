# A bus that lost its tail forgot revocations, consumers and commits

Found by a model that put all members of the built-in bus back on disks that were seconds older. Keys that were revoked in
that time worked on the bus, and a consumer that was registered in it was gone, so its trades were trimmed. A confirmed commit went
back, so `open` repeated messages from before it.

**Cause.** Senders refill only streams. Revocations were sent to the bus once, and cursors were nowhere else.

**Fix, for revocations.** Every member of the bus asks `oms-1` for them when it starts and refuses those keys, and the leader logs what is missing (`NewBus`).
A member that could not prove its disk serves no outside key until it has the answer. A restore and a forced admission need the bus while order
management is away, so they make a key of their own from the cluster's secret, which no command prints.

**Fix, for consumers.** Under rules 4 the bus's leader copies its outside consumers' cursors to `oms-1` (`ConsumerCopy`). It confirms a registration, a commit or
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

| Option that lost | Why |
| --- | --- |
| Always confirm after the margin | Every commit would take 5 s |
| Have the client write to both groups | Earlier clients would not |
| Recall at every change of leader | After a restore the copy is the backup's, and would bring retired consumers back |
| Always ask `oms-1` at a start | A mere restart of the bus would stop its readers while order management is away |
| Let admin keys only read meanwhile | A revoked one would read every transfer |

A bus that is in doubt right after a restore recalls the backup's copy, and so also a consumer that was retired since. That one holds the trim, and `status` names it.
Dropping the copy at a restore would risk the opposite, which is silent.

**Tests.** In `RecoveredReadersTest`: the two that begin `aBusThatHasLostItsTail`, `aBusWhoseSurvivorMissedARegistrationRecallsIt`,
`aBusMemberInDoubtServesNoReaderOnceItsLeaderIsGoneToo` and `aRegistrationIsConfirmedOnceOrderManagementHasItOrTheMarginHasPassed`.

**Cost.** After a reboot of the bus, every key and the trim wait until `oms-1` has a leader. An outside consumer's commit takes up to 10 ms and a commit in `oms-1`
longer, or `trim_margin_ms` while that group has no leader. It adds at most 100 entries a second to that log. The cluster's own consumers do not wait.
