package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.EarlyAnswerTest;
import io.kestrel.simulator.exchange.FlippedBitTest;
import io.kestrel.simulator.exchange.SecondFollowerTest;
import io.kestrel.simulator.exchange.SlicedEntryTest;
import io.kestrel.simulator.exchange.SlowLinksTest;
import io.kestrel.simulator.exchange.StalledCommitsTest;
import io.kestrel.simulator.exchange.TickTest;
import java.util.List;
import java.util.stream.IntStream;

/** Mistakes in production source, each a text substitution. A space in the original stands for any white space. */
enum PlantedBug {
    NO_FENCE("stream/Inlet", "? 1 : 0; return refusal;", "? 1 : 0; return null;"),
    TAIL_READ_BEFORE_THE_FENCE(
            "node/common/LeaderDesk",
            "if (screen(session, stream, attempt, fence.epoch())) {",
            "if (screen(session, stream, attempt, fence.epoch())) { answer(session, stream, attempt, null);"),
    FENCE_LOST_IN_A_SNAPSHOT("stream/Inlet", "fence = state.fence();", "fence = UNFENCED;"),
    NO_CHECK_OF_THE_PREVIOUS_ID("stream/Inlet", "if (!block.after().equals(tail))", "if (false)"),
    NO_CHECK_OF_THE_QUORUM("replication/raft/Leader", "follower.isHeard(nowNs)", "true"),
    TRIM_ON_PUBLICATION("stream/publish/Publisher", "Math.min(consumed, publishedId)", "publishedId"),
    TRIM_AT_THE_FASTEST_CONSUMER("bus/BusMachine", "Collections.min(", "Collections.max("),
    RANGE_SKIPS_WHAT_IS_TRIMMED(
            "stream/serve/Feed",
            "new Cursor(buffer, request.afterId())",
            "new Cursor(buffer, Math.max(request.afterId(), buffer.trimmedId()))"),
    SNAPSHOT_BEFORE_THE_BUFFERS_ARE_SYNCED(
            "stream/apply/MachineAdapter", "buffers.makeDurable(pace, done);", "done.run();"),
    VOTE_AFTER_A_ROLLBACK("replication/folder/StoreLoader", "promise != null && loss.isEmpty()", "found != null"),
    VOTE_AFTER_A_REBOOT("replication/folder/StoreLoader", "promise != null && loss.isEmpty()", "loss.isEmpty()"),
    VOTE_FOR_A_SHORTER_LOG("replication/raft/PeerMessage", "Long.compare(lastIndex, otherIndex)", "0"),
    ANSWER_BEFORE_THE_SYNC("replication/log/Store", "return syncedIndex;", "return log.lastIndex();"),
    COMMIT_WITHOUT_A_MAJORITY("replication/raft/Leader", "holders >= history.membership.majority()", "holders >= 1"),
    RESEND_TAKES_EFFECT(
            "oms/orders/RequestNumbers",
            "request.number != getLong(accountAddress, Accounts.LAST_REQUEST) + 1",
            "(request.number - getLong(accountAddress, Accounts.LAST_REQUEST)) >>> 1 != 0"),
    PRICE_IMPROVEMENT_NOT_RETURNED("oms/funds/Settlement", "pay(-postings.units(Postings.PAYMENT)", "pay(freed"),
    TRADE_BEFORE_ITS_RESULT("stream/publish/Publisher", "gate.bytesLet(block)", "block.messages().capacity()"),
    RELAYED_RESULT_COUNTS_AS_COMMITTED(
            "stream/serve/Feed",
            "Held(request.subscription(), toldHeldId)",
            "Held(request.subscription(), Math.max(sentId, toldHeldId))"),
    FUNDS_WAIT_FOR_THE_BUS("stream/intake/BusLag", "late = busId < earlierEndId;", "late = false;"),
    RESULT_FROM_MATCHING_COUNTS_AS_ON_THE_BUS(
            "stream/intake/ResultIntake", "noteSource(true, excerpt.after());", "heldId = excerpt.last().id();"),
    QUOTE_AT_THE_BASES_SCALE("protocol/Pricing", "quoteUnits(instrument)", "baseUnits(instrument)"),
    AMEND_FORGETS_ITS_FILLS("matching/rules/Matcher", "Math.max(0, item.totalBefore - openBefore)", "0"),
    LARGER_AMEND_KEEPS_ITS_PLACE("matching/rules/Matcher", "open > openBefore ||", ""),
    FILL_RELEASES_WHAT_AN_AMEND_NEEDS("oms/funds/Collateral", "if (order.dearestAmend() == Pool.NONE)", "if (true)"),
    TRANSFER_LEFT_OUT_OF_THE_CHANGES(
            "oms/output/ChangeWriter",
            "effects.forEach(",
            "effects.stream().skip(entry.number() % 32 == 0 ? 1 : 0).forEach("),

    STRETCH_DELIVERED_BEFORE_IT_IS_APPLIED(
            "replication/raft/StretchQueue", "ended <= collected && !worker.isIdle()", "false"),
    LATE_CHANGE_TAKES_EFFECT("oms/admin/Administration", "recent.requireNotOvertaken(call);", ""),
    // Random seeds need hundreds of tries for each of the rest, so a scenario stands guard.
    SNAPSHOT_OF_A_MACHINE_THAT_IS_LENT_OUT(
            "replication/raft/Replica",
            "if (applier.isAtRest())",
            "if (true)",
            () -> new LentMachineTest().aSnapshotThatIsAskedForMeanwhileWaitsForTheDelivery()),
    STRETCH_BEGUN_BEHIND_ONE_THAT_STOPPED_SHORT(
            "replication/raft/Stretch",
            "before.isWhole() &&",
            "",
            () -> new QueuedStretchesTest().barriersPausesAndUndosAmongThemLeaveEachCommandDeliveredOnceAndInOrder()),
    STRETCH_WITHOUT_A_MARK_BEHIND_AN_EARLY_ONE(
            "replication/raft/Applier",
            "last.kind() == Stretch.Kind.COMMITTED &&",
            "",
            () -> new QueuedStretchesTest().whatFollowsAnEarlyStretchCanBeUndoneAlthoughItIsCommitted()),
    STAGED_OUTPUT_DELIVERED_BEFORE_ITS_COMMIT(
            "replication/raft/Uncommitted",
            "steps.getFirst().lastIndex() <= commitIndex",
            "true",
            () -> new EarlyApplyTest().nothingOfThemLeavesADeposedLeaderWhichThenStandsInWithoutAReplay("oms-1")),
    NO_UNDO_AFTER_A_CUT(
            "replication/raft/Applier",
            "giveUpAfter(index);",
            "",
            () -> new EarlyApplyTest().nothingOfThemLeavesADeposedLeaderWhichThenStandsInWithoutAReplay("bus-1")),
    CUT_MISSES_THE_STRETCH_UNDER_WAY(
            "replication/raft/Uncommitted",
            "plannedIndex > index ||",
            "",
            () -> new EarlyApplyTest().aCutDuringAStretchLeavesNoDigestToStartAFalseDispute(0)),
    SNAPSHOT_OF_UNCOMMITTED_STATE(
            "replication/raft/Compactor",
            "starts && !awaitsCommit",
            "starts",
            () -> new EarlyApplyTest().aSnapshotThatIsAskedForMeanwhileHasNothingOfThem()),
    AGREEMENT_OUTLIVES_AN_UNDO(
            "replication/raft/Applier",
            "agreement.onUndone(appliedIndex, commandIndex);",
            "",
            () -> new EarlyApplyTest().aReplicaThatDivergesJustAfterACutReleasesNothing()),
    PEERS_DIGESTS_OUTLIVE_A_CUT(
            "replication/raft/Applier",
            "agreement.onCut(index);",
            "",
            // A check at the same index would settle the dispute at once.
            () -> IntStream.of(2, 4, 6)
                    .forEach(new EarlyApplyTest()::aCutDuringAStretchLeavesNoDigestToStartAFalseDispute)),
    OPINION_FROM_ANOTHER_TERM(
            "replication/raft/SecondOpinions",
            "history.log.termAt(applier.reachedIndex()) == ask.term()",
            "true",
            () -> new EarlyApplyTest().aDeposedLeadersQueryIsNotAnsweredFromItsSuccessorsEntries()),
    UNCOMMITTED_CURSOR_TOLD_TO_ITS_SENDER(
            "bus/BusMachine",
            "moves.lowestIdOn(stream)",
            "Long.MAX_VALUE",
            () -> new EarlyApplyTest().aCursorThatHasMovedEarlyIsToldToNobody()),
    GUESTS_BLOCK_APPLIED_EARLY(
            "bus/BusMachine",
            "&& !BusCall.isGuestStream(stream) && outboxes",
            "&& outboxes",
            () -> new EarlyApplyTest().aGuestsBlockWaitsForItsCommit()),
    RECOVERING_NODE_COUNTS_TOWARDS_A_COMMIT(
            "replication/raft/Leader",
            "follower.standing.admitted() && follower.syncedIndex >= index",
            "follower.syncedIndex >= index",
            () -> new RecoveryTest().aNodeThatHasForgottenTheSuccessorCannotHelpTheOldLeaderCommit()),
    QUERY_WITHOUT_A_QUORUM(
            "node/common/LeaderDesk",
            "proposer.confirm(",
            "session.send(new NodeMessage.Reply(number, machine.onQuery(body))); proposer.confirm(",
            () -> new FailoverTest().aDeposedLeaderAnswersNoQuery()),
    ELECTED_BEFORE_ITS_REPLAY(
            "replication/raft/Candidacy",
            "(standsIn || !isReplaying())",
            "true",
            () -> new ReplayTest().aMemberThatReplaysLeavesTheElectionToAReadyMajority()),
    DIVERGED_NODE_LEADS(
            "replication/raft/Leader",
            "return agreed && !agreement.isDisputed()",
            "return applier.appliedIndex() >= firstIndex",
            () -> new DivergenceTest().twoReplicasThatDifferWaitForTheThird()),
    CHANGE_WHILE_IDLE_UNNOTICED(
            "replication/digest/Agreement",
            "!afterCommands &&",
            "false &&",
            () -> new DivergenceTest().aStateThatChangesWhileIdleIsDisputedBeforeAnyPeerContradictsIt()),
    RELEASE_WITHOUT_A_MAJORITY(
            "replication/raft/Applier",
            "held.peekLong() <= agreement.agreedIndex()",
            "true",
            () -> new DivergenceTest().aLeaderThatDivergesPublishesNothingWrong(3)),
    READ_BEYOND_WHAT_IS_RELEASED(
            "stream/buffer/Cursor",
            "page.last().id() <= throughId",
            "page.last().id() <= lastId",
            () -> new ReleasedOutputTest().aReaderThatIsBehindStopsInsideAPage(1 << 10)),
    TWO_OF_FIVE_AGREE(
            "replication/digest/Agreement",
            "members >= membership.majority()",
            "members >= 2",
            () -> new DivergenceTest().aLeaderThatDivergesPublishesNothingWrong(5)),
    ANSWER_FROM_A_STATE_THAT_IS_NOT_AGREED(
            "node/common/LeaderDesk",
            "proposer.whenCorroborated(",
            "session.send(new NodeMessage.Reply(call, answer)); proposer.whenCorroborated(",
            () -> new DivergenceTest().aQueryThatReadsBeyondWhatIsAgreedWaits()),
    ANSWER_WITHOUT_A_SECOND_OPINION(
            "replication/raft/SecondOpinions",
            "history.membership.majority() == 1",
            "true",
            () -> new FlippedBitTest().aQueryDoesNotCopyABitThatFlippedInTheLeadersMemory()),
    OPINIONS_OF_OTHER_ENTRIES_NOT_REPEATED(
            "replication/raft/SecondOpinions",
            "opinion.index() != round.answerIndex",
            "false",
            () -> new FlippedBitTest().queriesAreAnsweredWhileFollowersRunAheadOfTheirLeader()),
    SNAPSHOT_OF_A_FLIPPED_BIT(
            "state/Shadow",
            "if (parity != 0)",
            "if (false)",
            () -> new FlippedBitTest().aSnapshotDoesNotCopyAFlippedBit()),
    CHANGES_ADDED_TO_ANOTHER_SNAPSHOT(
            "replication/snapshot/SnapshotFiles",
            "HexFormat.of().toHexDigits(firstChecksum)",
            "0",
            () -> new SnapshotsOfChangesTest().aCrashOrAPowerCutAtAnyWriteLeavesAWholeSnapshot()),
    SNAPSHOT_OF_A_STATE_THAT_IS_NOT_AGREED(
            "stream/apply/MachineAdapter",
            "if (held.isEmpty())",
            "if (true)",
            () -> new ReplayTest().nothingLeavesALeaderThatDivergesBesideAReplay()),
    ELECTED_BESIDE_A_REPLAY(
            "replication/raft/Candidate",
            "pre && !awaitsReplay()",
            "pre",
            () -> new ReplayTest().theElectionWaitsForAFollowersReplayAndOutputFollowsItAtOnce(false)),
    ELECTED_WHILE_IT_REPLAYS(
            "replication/raft/Candidate",
            "candidacy.isReplaying()",
            "false",
            () -> new ReplayTest().aMemberThatReplaysAndHasTheLongerLogIsNotElectedBesideOneThatIsReady()),
    SNAPSHOT_WITHOUT_A_DIGEST(
            "replication/raft/Applier",
            "snapshot.index() > 0 &&",
            "false &&",
            () -> new HeldOutputTest().itReachesTheMembersThatWaitForIt(true)),
    ELECTED_BESIDE_A_VOTER_THAT_LAGS(
            "replication/raft/Candidate",
            "tutor.examine(from, vote) ||",
            "",
            () -> new ReplayTest().theElectionAlsoWaitsForAVoterThatLacksMuchOfTheLog(false, false)),
    EACH_TUTOR_RESTARTS_THE_FETCH(
            "replication/raft/Installer",
            "if (fetch != null && fetch.goesOnDespite(offer, logAfterIndex))",
            "if (fetch != null && fetch.id() == offer.id() && fetch.goesOnDespite(offer, logAfterIndex))",
            () -> new TwoTutorsTest().aVoterThatTwoCandidatesOfferTheirSnapshotsFetchesOne()),
    NEW_LEADER_DROPS_THE_LOG_THAT_A_FETCH_NEEDS(
            "replication/raft/Progress",
            "isContinued(fitness.fetchingIndex())",
            "false",
            () -> new LongFetchTest().aNewLeaderKeepsItsLogForAFetchFromTheOldOne()),
    EACH_LEADER_RESTARTS_THE_FETCH(
            "replication/raft/SnapshotFetch",
            "index() < logAfterIndex",
            "true",
            () -> new LongFetchTest().itGoesOnFromTheSameMemberAfterEachChangeOfLeader()),
    LONG_COMMAND_HELD_TO_ITS_END(
            "replication/raft/Applier",
            "agreedDelivery > 0",
            "false",
            () -> new SlicedEntryTest().aLongCommandIsAcceptedAndPublishesBeforeItEnds()),
    LOGGED_DIGESTS_IGNORED(
            "replication/digest/Agreement",
            "disputedIndex = Math.max(disputedIndex, logged.index);",
            "",
            () -> new ReplayTest().theLogContradictsAReplicaThatDivergesAsItReplays()),
    DIGEST_IN_AN_APPEND_IGNORED(
            "replication/raft/Follower",
            "if (isShared(digestIndex))",
            "if (false)",
            () -> IntStream.of(110, 160)
                    .forEach(afterMs -> new ExchangedDigestsTest()
                            .aFollowerThatDivergedJustBeforeItsLeaderDiedDoesNotLeadBesideOneThatReplays(afterMs))),
    DIGEST_IN_AN_ACKNOWLEDGEMENT_IGNORED(
            "replication/raft/Leader",
            "ack.digestIndex() <= log.lastIndex()",
            "false",
            () -> IntStream.of(110, 160)
                    .forEach(afterMs ->
                            new ExchangedDigestsTest().aLeaderStopsServingAsSoonAsItsOnlyFollowerDiffers(afterMs))),
    DISPUTED_NODE_SERVES_READERS(
            "node/common/Feeds",
            "disputed = replica.isDisputed()",
            "disputed = false",
            () -> new ExchangedDigestsTest().aFollowerThatDiffersServesNoReader()),
    DISPUTED_NODE_REPAIRS_NO_PEER(
            "node/common/Feeds",
            "disputed && feed.follows()",
            "disputed",
            () -> new ExchangedDigestsTest().aThirdMemberWithAnEmptyDiskCanStillFetchWhatItNeedsToDecide()),
    OUTVOTED_PEER_DISPUTES_AGAIN(
            "replication/digest/Comparison",
            "differs && !differed",
            "differs",
            () -> new ExchangedDigestsTest()
                    .aFollowerThatCannotHearTheVerdictDoesNotInterruptItsLeaderAtEveryExchange()),
    OUTSIDER_MOVES_THE_LEADER(
            "node/routes/Detour",
            "caller.scope().isInside()",
            "true",
            () -> new GivingWayTest().anOutsideCallerCausesNoElection()),
    RESULTS_LOGGED_BEFORE_THEIR_RECEIPTS(
            "stream/intake/ReceiptGate",
            "return neededSequence <= loggedSequence;",
            "return true;",
            () -> new SlowLinksTest().receiptsThatComeAfterTheirResults()),
    ORIGIN_OF_A_WAITING_RESULT_NOT_CHECKED_AGAIN(
            "stream/intake/ResultQueue",
            "!next.sender.isTrusted()",
            "false",
            () -> new BusOutageTest().resultsThatStillAwaitTheirReceiptsAreDroppedAtAForcedAdmission()),
    RESULTS_OF_ANOTHER_GENERATION_READ(
            "stream/intake/MatchingSource",
            "&& origin.epoch().generation() == generation",
            "",
            () -> new ResultsOriginTest().norIsOneOfAnotherGeneration()),
    RESULTS_OF_AN_OLD_ROLL_READ(
            "stream/intake/MatchingSource",
            "proof = adapter.senderOf(receipts, generation);",
            "",
            () -> new ResultsOriginTest().norOneThatFormerMembersHaveElected()),
    GATEWAY_RETURNS_TO_A_DISTANT_FOLLOWER(
            "client/NearFollower",
            "&& view.roundTripNs <= nearNs",
            "",
            () -> new SlowLinksTest().aGatewayDoesNotReturnToDistantFollowers()),
    GATEWAY_TAKES_DISTANCE_FOR_A_STALL(
            "client/NearFollower",
            "+ Math.min(chosen.roundTripNs, nearNs)",
            "",
            () -> new SlowLinksTest().aGatewayThatHearsTheLeaderFirstStopsMoving(170)),
    SECOND_FOLLOWER_TRUSTED_BEFORE_IT_KNOWS_AN_ACCOUNT(
            "gateway/session/reports/Reading",
            "|| tap.hasAllAccounts()",
            "|| true",
            () -> List.of(0, 1)
                    .forEach(follower ->
                            new SecondFollowerTest().aFollowerThatHearsOfAnAccountLateHidesNoneOfItsReports(follower))),
    EARLY_ANSWER_FOR_ANOTHER_SESSION(
            "protocol/EarlyAnswers",
            "loginId <= readId",
            "true",
            () -> new EarlyAnswerTest().aSessionThatHasYetToHearOfItsSuccessorIsNotToldOfThatOnesRequest()),
    DISTANT_GROUP_TAKEN_FOR_A_SILENT_LEADER(
            "protocol/routing/GroupLink",
            "LOST_PROBES - 1",
            "LOST_PROBES",
            () -> new SlowLinksTest().aGroupThatIsAllFarAwayKeepsItsLeader(0)),
    TRIM_FORGOTTEN_AT_A_RESTART(
            "stream/buffer/MessageBuffer",
            "files.write(trimNote);",
            "",
            () -> new StreamTest().aTrimAfterTheSnapshotIsRememberedAcrossARestart(10)),
    LINK_TO_THE_OLD_LEADER_KEPT(
            "protocol/routing/GroupLink",
            "leader.close();",
            "",
            () -> new FailoverTest().batchesThatReachALeaderInItsNextTermAreConfirmedOnce()),
    IDLE_LINKS_NOT_TESTED(
            "replication/raft/Peers",
            "nowNs - askedNs > IDLE_NS",
            "false",
            () -> new FailoverTest().aNewLeaderGetsItsFollowersDigestsThoughTheirIdleLinksDiedInSilence()),
    NEW_MEMBER_PROLONGS_THE_LEAD(
            "replication/raft/Leader",
            "log.lastIndex(), startNs)",
            "log.lastIndex(), platform.nanoTime())",
            () -> new FailoverTest().norDoesAddingAFourth()),
    OLD_ROLL_IS_FOLLOWED(
            "replication/raft/PeerInbox",
            "caller != null && history",
            "false && history",
            () -> new OldRollTest().aMemberDoesNotFollowItsLeader()),
    OLD_ROLL_LEADS_ON(
            "replication/raft/Candidate",
            "&& !history.proofs.ruleOutThisNode()",
            "",
            () -> new OldRollTest().itsLeaderIsStoppedByTheMembersWhateverItsTermAndNobodyLosesAnEntry(false)),
    ROLL_LOST_IN_A_SNAPSHOT(
            "replication/log/Membership",
            "snapshot.lineage()",
            "Lineage.NONE",
            () -> new OldRollTest().itsLeaderIsStoppedByTheMembersWhateverItsTermAndNobodyLosesAnEntry(true)),
    FORK_IS_OVERWRITTEN(
            "replication/raft/PeerInbox",
            "|| history.proofs.showFork(term)",
            "",
            () -> new OldRollTest().itsLeaderIsStoppedByTheMembersWhateverItsTermAndNobodyLosesAnEntry(false)),
    OLD_ROLL_ADMITS(
            "replication/raft/Roles",
            "proofs.doubtAdmission() &&",
            "false &&",
            () -> new OldRollTest().norDoesItAfterMoreElectionsThanAreRemembered()),
    LAGGING_MEMBER_LOSES_ITS_VOTE(
            "replication/raft/CommittedChanges",
            "!proof.continues(own) && !proof.knowsLeaderFrom(term, own)",
            "true",
            () -> new OldRollTest().aMemberThatMerelyMissedTwoChangesKeepsItsVote()),
    FENCE_OF_AN_OLD_ROLL_IS_TAKEN(
            "stream/Senders",
            "return false;",
            "return true;",
            () -> new OldRollTest().aReceiverRefusesItsLeaderWhateverItsTermAndStopsIt(false)),
    FENCE_NOT_RENEWED_AFTER_A_CHANGE(
            "stream/GroupReceiver",
            "!shown.isSameRoll(session.lineage())",
            "false",
            () -> new OldRollTest().soDoesOneWhoseLeaderIsNotInTheSendersFile()),
    SENDERS_LOST_IN_A_SNAPSHOT(
            "stream/apply/Interpreter",
            "head.senders().forEach(senders::keep);",
            "",
            () -> new OldRollTest().aReceiverRefusesItsLeaderWhateverItsTermAndStopsIt(true)),
    OLD_ROLL_ELECTS_UNASKED(
            "replication/raft/Candidate",
            "roles.vetting().allowsElection()",
            "true",
            () -> new MembersTest().norDoesItBesideAGroupThatRemembersAndOneThatDoesNot(true)),
    OLD_DISK_CONFIRMS_A_ROLL(
            "node/common/RollSurvey",
            "(complete || !answer.recovering())",
            "true",
            () -> new MembersTest().rebootedMembersOfAnotherGroupConfirmNothingUntilAllHaveAnswered()),
    CHANGE_OUTRUNS_THE_OTHER_GROUPS(
            "node/common/RollSurvey",
            "notice.objectionTo(change)",
            "\"\"",
            () -> new MembersTest().aSecondChangeWaitsUntilTheOtherGroupsHaveTheFirstWhereverTheyAre()),
    ELECTION_OUTRUNS_THE_OTHER_GROUPS(
            "replication/raft/Vetting",
            "roll.isSameRoll(keptByAll)",
            "true",
            () -> new AbsentGroupTest().aSecondReplacementCompletesItsElectionButJoinsOnlyOnceTheBusHasTheFirst()),
    MOST_MEMBERS_MOVE_IN_ONE_ELECTION(
            "replication/raft/Candidate",
            "&& objectionToMoves().isEmpty()",
            "",
            () -> new AbsentGroupTest().mostMembersDoNotMoveWithTheirDisksInOneElection()),
    ROLL_OF_THE_BUS_NOT_KEPT(
            "node/common/RollSurvey",
            "notice.poll(nowNs);",
            "",
            () -> new MembersTest().aBusThatGoesBackAloneElectsNobody(false)),
    STALL_RENEWS_EVERY_LEASE(
            "oms/sessions/Leases",
            "+ millis",
            "+ Submission.LEASE_MS",
            () -> new StalledCommitsTest().stallsThatKeepReturningDoNotKeepADeadGatewaysLease()),
    WAIT_IN_TRANSIT_OVERSTATED(
            "node/common/LeaderDesk",
            "+ Math.max(0, longestWaitMs)",
            "+ Math.max(0, longestWaitMs) + 15",
            () -> new SlowTurnTest().tradeThroughAStallOf(SlowTurnTest.DEADLINE_MS - 10)),
    JUMP_OF_THE_CLOCKS_FOLLOWED(
            "replication/raft/GroupClock",
            "Math.abs(sourceAheadMs) > FOLLOWED_MS ? sourceAheadMs : 0",
            "0",
            () -> new WallClockTest().aJumpOfMostClocksAndTheirReturnMisdateNothing(5_000)),
    TICK_OF_AN_EARLIER_LEADER_GONE_ON_FROM(
            "replication/raft/GroupTick",
            "term >= leadersTerm",
            "true",
            () -> new TickTest().aBoundOnAnEarlierLeadersTickIsNotGoneOnFrom()),
    NO_LEAP_AFTER_A_REBOOT(
            "node/oms/DeadlineClock",
            "+ LEAP_MS",
            "",
            () -> new TickTest().aRebootOfEveryMemberExpiresWhatWasOnItsWayAndNothingLater()),
    BATCH_AHEAD_OF_THE_TICK_TAKEN(
            "node/oms/Batches",
            "clock.isBehind(submit.timeMs())",
            "false",
            () -> new TickTest().ordersThatWaitedForSuspendedHostsOfOrderManagementAreLate()),
    WAIT_IN_TRANSIT_NOT_COUNTED(
            "node/common/LeaderDesk",
            "+ Math.max(0, longestWaitMs)",
            "",
            () -> new TickTest().aStandingQueueBeforeMatchingExpiresEveryOrder()),
    TOKEN_AHEAD_OF_THE_CLOCK_TAKEN(
            "node/common/LeaderDesk",
            "longestWaitMs < -RemoteClock.TOLERANCE_MS",
            "false",
            () -> new TickTest().matchingCountsWaitsAgainAfterItsHostsWereSuspended()),
    JOINER_COMMITS_ITS_OWN_ADDITION(
            "replication/log/Membership",
            "commitIndex >= joinedAt ||",
            "true ||",
            () -> new MembersTest().aJoinerDoesNotCommitItsOwnAddition());

    private static final int MOST_SEEDS = 1_000;

    final String source;
    final String original;
    final String replacement;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
    private final Runnable check;

    PlantedBug(String source, String original, String replacement) {
        this(source, original, replacement, PlantedBug::runSeeds);
    }

    PlantedBug(String source, String original, String replacement, Runnable check) {
        this.source = source;
        this.original = original;
        this.replacement = replacement;
        this.check = check;
    }

    /** Passes on the real code, as other tests show. It must fail with this bug planted. */
    Runnable check() {
        return check;
    }

    private static void runSeeds() {
        assertThat(new SeedRange(1, MOST_SEEDS, 1)
                        .run(1, verdict -> {}).failures().stream().map(SeedRange::describe))
                .isEmpty();
    }
}
