package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.operations.verify.AgreementCheck;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.stream.Machine;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The commands' own code against the real machines of two order-management groups and a matching group. A command is killed by
 * letting none of its later calls through. Instrument 1 is in an auction, and instrument 2 is halted.
 */
final class InterruptedCommandsTest {
    private static final Identity OPERATOR = new Identity(Scope.ADMIN, "operator", 1);
    private static final Instrument NEW = new Instrument(3, "NEW", "1", "1", 1);
    private static final OmsChange HALT = new OmsChange.SetTrading(0, TradingState.HALTED);
    private static final OmsChange RESUME = new OmsChange.SetTrading(0, TradingState.OPEN);
    private static final int NEVER = Integer.MAX_VALUE;

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final EventLoop loop = EventLoop.server("oms", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
    private final Connections connections = new Connections(keys.issue(OPERATOR), Tls.NONE);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<OmsClient> groups = new ArrayList<>();
    private final Broadcast broadcast = new Broadcast(groups, threads);
    private volatile Machines machines = new Machines();

    InterruptedCommandsTest() throws IOException {
        for (int group : List.of(1, 2)) {
            groups.add(connections.oms(
                    new FakeLeader("oms-" + group, loop, call -> machines.answer(group, call)).members));
        }
    }

    @AfterEach
    void close() {
        connections.close();
        loop.close();
        threads.shutdown();
        machines.discard();
    }

    static Stream<Arguments> commands() {
        return Stream.of(
                        command("add-instrument", to -> to.list(NEW, false)),
                        command("add-instrument --closed", to -> to.list(NEW, true)),
                        command("change-tick", to -> to.send(new OmsChange.Relist(1, "5", "1"))),
                        command("change-tick when halted", to -> to.send(new OmsChange.Relist(2, "5", "1"))),
                        command("delist", to -> to.send(new OmsChange.Delist(1))),
                        command("auction", to -> to.open(2, Phase.AUCTION)),
                        command("post-only", to -> to.open(2, Phase.POST_ONLY)),
                        command("resume after an auction", to -> to.open(1, Phase.CONTINUOUS)),
                        command("resume after a halt", to -> to.open(2, Phase.CONTINUOUS)),
                        command("halt", to -> to.send(new OmsChange.SetTrading(0, TradingState.HALTED))),
                        command("cancel-only", to -> to.send(new OmsChange.SetTrading(1, TradingState.CANCEL_ONLY))),
                        command("bands", to -> to.send(new OmsChange.SetBand(1, 700, 200))),
                        command("sizes", to -> to.send(new OmsChange.SetSizes(1, new Sizes(2, 20, 0, 0)))),
                        command("fees", to -> to.send(new OmsChange.SetFees(0, List.of(new FeeRates(-10, 30))))),
                        command("limits", to -> to.send(new OmsChange.SetLimits(0, 7, 9))),
                        command("report-transfers", to -> to.send(new OmsChange.ReportTransfers(true))))
                .flatMap(command -> Stream.of(Arguments.of(command, false), Arguments.of(command, true)));
    }

    private static Named<Consumer<Broadcast>> command(String name, Consumer<Broadcast> command) {
        return Named.of(name, command);
    }

    @ParameterizedTest(name = "{0}, with oms-2 away: {1}")
    @MethodSource("commands")
    void itHappensWhollyOrNotAtAllAndARepeatFinishesIt(Consumer<Broadcast> command, boolean secondIsAway) {
        restart();
        List<Object> before = view(1);
        command.accept(broadcast);
        List<Object> after = view(1);
        assertThat(after).isNotEqualTo(before);

        boolean killed = true;
        for (int calls = 0; killed; calls++) {
            restart();
            machines.admit(calls, secondIsAway);
            boolean succeeded = succeeds(command);
            killed = machines.hasKilled();
            machines.recover();

            List<Object> left = view(1);
            assertThat(left)
                    .as("after %d calls", calls)
                    .isIn(succeeded || !killed ? List.of(after) : List.of(before, after));
            // Only a new listing needs the repeat.
            assertThat(left).as("oms-2 after %d calls", calls).containsAll(view(2));

            command.accept(broadcast);
            assertThat(List.of(view(1), view(2)))
                    .as("repeated after %d calls", calls)
                    .containsOnly(after);
            assertThat(AgreementCheck.difference(groups)).isEmpty();
        }
    }

    @Test
    void aResumeThroughOneGroupDoesNotSucceedWhileAHaltWaitsInAnother() {
        restart();
        machines.admit(NEVER, true);
        machines.logInSecond(new OmsCall.Admin(OPERATOR, HALT));

        assertThatThrownBy(() -> groups.get(0).within(Duration.ofSeconds(2)).change(RESUME))
                .isInstanceOf(KestrelException.class);
        assertThat(groups.get(0).venue().state()).isEqualTo(TradingState.OPEN);
        machines.recover();
        assertThat(machines.standing(1).state()).isEqualTo(TradingState.HALTED);

        groups.get(0).change(RESUME);
        assertThat(groups).allMatch(group -> group.venue().state() == TradingState.OPEN);
    }

    @Test
    void aResumeThroughOneGroupOvertakesAHaltThatIsOnItsWayToAnother() {
        restart();
        OmsReply.Venue seen = groups.get(0).venue();

        groups.get(1).change(RESUME);

        assertThatThrownBy(() -> groups.get(0).change(HALT, seen)).hasMessageContaining(OmsChange.OVERTAKEN);
        assertThat(machines.standing(1).state()).isEqualTo(TradingState.OPEN);
    }

    @Test
    void aHaltThatComesBetweenAResumeAndItsRollCallReachesMatchingBeforeTheAnswer() {
        restart();
        groups.get(0).changeAsOneOfAll(RESUME, groups.get(0).venue());
        groups.get(1).change(new OmsChange.SetTrading(0, TradingState.HALTED, true, true));

        machines.logInFirst(new OmsCall.CallRoll(0));

        assertThat(groups.get(0).venue().state()).isEqualTo(TradingState.HALTED);
    }

    @Test
    void aChangeOfTickReachesTheSecondGroup() {
        machines.discard();
        machines = new Machines();
        broadcast.list(new Instrument(1, "ONE", "1", "1", 1), true);
        broadcast.send(new OmsChange.SetBand(1, 500, 100));
        broadcast.send(new OmsChange.SetSizes(1, new Sizes(0, 10, 0, 0)));

        broadcast.send(new OmsChange.Relist(1, "5", "1"));

        assertThat(view(2)).isEqualTo(view(1));
    }

    @Test
    void setupGivesAListingItsStateAndSettings() {
        restart();
        machines.admit(NEVER, true);
        assertThat(succeeds(to -> to.list(NEW, true))).isFalse();
        assertThat(succeeds(to -> to.send(new OmsChange.Relist(1, "5", "1")))).isFalse();
        machines.recover();
        assertThat(AgreementCheck.difference(groups))
                .contains("the state of instrument 3: HALTED in oms-1, but not listed in oms-2");

        broadcast.copyMarket();

        assertThat(view(2)).isEqualTo(view(1));
    }

    @Test
    void repeatingAClosedListingLeavesAnOpenMarketOpen() {
        restart();
        broadcast.list(NEW, true);
        broadcast.open(NEW.id(), Phase.CONTINUOUS);
        List<Object> open = view(1);

        broadcast.list(NEW, true);

        assertThat(List.of(view(1), view(2))).containsOnly(open);
    }

    @Test
    void aNumberThatAPromotionKeptOnlyInTheSecondGroupIsNotGivenOutAgain() {
        restart();
        groups.get(1).change(new OmsChange.ListInstruments(List.of(NEW)));
        machines.promote();

        broadcast.send(new OmsChange.Relist(1, "5", "1"));

        assertThat(groups.get(0).listing(3).instrument()).isEqualTo(NEW);
        assertThat(view(2)).isEqualTo(view(1));
    }

    @Test
    void aNumberThatAForcedAdmissionLostIsNotGivenOutAgain() {
        restart();
        groups.get(1).change(new OmsChange.ListInstruments(List.of(NEW)));
        machines.forceFirst();

        broadcast.send(new OmsChange.Relist(1, "5", "1"));

        assertThat(groups.get(0).listing(3).instrument()).isEqualTo(NEW);
        assertThat(groups.get(0).listing(4).instrument().symbol()).isEqualTo("ONE");
        assertThat(view(2)).isEqualTo(view(1));
    }

    @Test
    void afterARestoreTheFirstGroupStillRelistsWhileTheSecondIsAway() {
        restart();
        machines.restore();
        broadcast.send(new OmsChange.SetBand(1, 400, 100));
        machines.admit(NEVER, true);

        assertThat(succeeds(commands -> commands.send(new OmsChange.Relist(1, "5", "1"))))
                .isFalse();

        KnownBug.expectFailure(
                "cellar-9",
                "not to raise a throwable",
                () -> assertThatCode(() -> groups.get(0).listing(3)).doesNotThrowAnyException());
    }

    @Test
    void aLostListingCannotBeRepeatedWithOtherTerms() {
        restart();
        groups.get(1).change(new OmsChange.ListInstruments(List.of(NEW)));
        machines.forceFirst();

        assertThatThrownBy(() -> broadcast.list(new Instrument(3, "NEW", "5", "1", 1), false))
                .hasMessageContaining("listed already");
        assertThat(view(2)).isEqualTo(view(1));
    }

    @Test
    void aLostDelistingComesBackWithTheHeirOfItsSymbol() {
        restart();
        var delisted = new MarketRules(Sizes.ANY, 0, Phase.CONTINUOUS, true);
        groups.get(1).change(new OmsChange.CopySettings(List.of(new Settings.OfMarket(2, 9, delisted))));
        groups.get(1).change(new OmsChange.ListInstruments(List.of(NEW.withSymbol("TWO"))));
        machines.forceFirst();

        broadcast.list(new Instrument(4, "FOUR", "1", "1", 1), false);

        assertThat(GroupListings.of(groups.get(0))).isEqualTo(GroupListings.of(groups.get(1)));
        assertThat(AgreementCheck.difference(groups)).isEmpty();
    }

    @Test
    void anotherListingUnderTheSameNumberIsNotPassedOver() {
        restart();
        groups.get(1).change(new OmsChange.ListInstruments(List.of(new Instrument(3, "NEW", "5", "1", 1))));

        assertThatThrownBy(() -> broadcast.list(NEW, false))
                .hasMessageContaining("oms-2: instrument 3 is listed already");
    }

    @Test
    void groupsThatDifferAreFound() {
        restart();
        groups.get(1).change(new OmsChange.SetPhase(2, Phase.AUCTION));

        assertThat(AgreementCheck.difference(groups))
                .hasValueSatisfying(cause -> assertThat(cause).contains("rules of instrument 2", "AUCTION"));
    }

    private boolean succeeds(Consumer<Broadcast> command) {
        try {
            command.accept(broadcast);
            return true;
        } catch (KestrelException e) {
            assertThat(e).hasMessageContaining(Machines.NO_ANSWER);
            return false;
        }
    }

    private void restart() {
        Machines old = machines;
        machines = new Machines();
        old.discard();
        broadcast.list(new Instrument(1, "ONE", "1", "1", 1), false);
        broadcast.list(new Instrument(2, "TWO", "1", "1", 1), true);
        broadcast.send(new OmsChange.SetBand(1, 500, 100));
        broadcast.send(new OmsChange.SetSizes(1, new Sizes(0, 10, 0, 0)));
        broadcast.open(1, Phase.AUCTION);
    }

    /** What a group applies and shows, which must be what matching applies. */
    private List<Object> view(int number) {
        OmsClient group = groups.get(number - 1);
        OmsReply.Venue venue = group.venue();
        List<Object> view = new ArrayList<>();
        view.add(List.of(
                venue.state(),
                venue.ordersPerSecond(),
                venue.openOrdersLimit(),
                venue.reportsTransfers(),
                group.fees(0)));
        for (OmsReply.Listing listing : Venue.instrumentsOf(group)) {
            int id = listing.instrument().id();
            BookCall.Standing book = machines.standing(id);
            assertThat(List.<Object>of(
                            listing.state(),
                            listing.rules().phase(),
                            listing.rules().bandBps()))
                    .as("instrument %d in oms-%d and in matching", id, number)
                    .isEqualTo(List.<Object>of(book.state(), book.phase(), book.bandBps()));
            view.add(List.of(id, listing.instrument().tick(), listing.terms(), listing.rules(), book));
        }
        return view;
    }

    private static final class Machines {
        static final String NO_ANSWER = "no answer";

        private final Map<String, MemoryOutbox> streams = new HashMap<>();
        private final Map<String, Long> delivered = new HashMap<>();
        private final MatchingMachine matching = new MatchingMachine(1, this::stream);
        private final List<OmsMachine> oms = List.of(new OmsMachine(1, this::stream), new OmsMachine(2, this::stream));
        private long timeMs = 1;
        private int callsLeft = NEVER;
        private boolean secondIsAway;

        Machines() {
            matching.startRules(matching.rules().known(), timeMs);
            oms.get(0).startRules(OmsMachine.RULES_VERSION, timeMs);
            oms.get(1).startRules(OmsMachine.RULES_VERSION, timeMs);
            var twoGroups = new OmsCall.SetMemory(1L << 30, 1_000_000, 1, oms.size());
            oms.forEach(machine -> machine.onCommand(OmsCall.CODEC.encode(twoGroups), timeMs));
        }

        private MemoryOutbox stream(String name) {
            return streams.computeIfAbsent(name, unused -> new MemoryOutbox());
        }

        synchronized void admit(int calls, boolean withoutSecond) {
            callsLeft = calls;
            secondIsAway = withoutSecond;
        }

        synchronized void logInFirst(OmsCall call) {
            oms.get(0).onCommand(OmsCall.CODEC.encode(call), timeMs);
            flow();
        }

        synchronized void logInSecond(OmsCall call) {
            oms.get(1).onCommand(OmsCall.CODEC.encode(call), timeMs);
        }

        synchronized void forceFirst() {
            oms.get(0).startEra(1_800_000_000, timeMs);
            flow();
        }

        synchronized void restore() {
            oms.forEach(machine -> machine.startGeneration(2));
        }

        synchronized void promote() {
            restore();
            oms.forEach(machine -> machine.startEra(0, timeMs));
            flow();
        }

        synchronized boolean hasKilled() {
            return callsLeft < 0;
        }

        /** Every group is back, and a minute passes. */
        synchronized void recover() {
            admit(NEVER, false);
            timeMs += 60_000;
            oms.stream()
                    .filter(OmsMachine::needsTicks)
                    .forEach(machine -> machine.onCommand(OmsCall.CODEC.encode(new OmsCall.Tick()), timeMs));
            flow();
        }

        synchronized DirectBuffer answer(int group, NodeMessage.Call call) {
            if (callsLeft-- <= 0 || (group == 2 && secondIsAway)) {
                return OmsReply.CODEC.encode(new OmsReply.Failed(NO_ANSWER));
            }
            OmsMachine machine = oms.get(group - 1);
            DirectBuffer reply =
                    Writer.copyOf(call.query() ? machine.onQuery(call.body()) : machine.onCommand(call.body(), timeMs));
            flow();
            return reply;
        }

        synchronized BookCall.Standing standing(int instrument) {
            return BookCall.Page.CODEC
                    .decode(matching.onQuery(BookCall.CODEC.encode(new BookCall.GetLevels(instrument, true, 0))))
                    .standing();
        }

        synchronized void discard() {
            matching.discard();
            oms.forEach(OmsMachine::discard);
        }

        private void flow() {
            for (boolean moved = true; moved; ) {
                moved = false;
                for (int group = 1; group <= (secondIsAway ? 1 : 2); group++) {
                    if (matching.hasLeftOut(group)) {
                        matching.onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(group)), timeMs);
                    }
                    moved |= deliver(Streams.orders(group, 1), matching);
                    moved |= deliver(Streams.receipts(1, group), oms.get(group - 1));
                }
            }
        }

        private boolean deliver(String name, Machine receiver) {
            Block all = stream(name).block();
            Block block = Blocks.slice(
                            all, delivered.getOrDefault(name, 0L), all.last().id())
                    .copy();
            delivered.put(name, all.last().id());
            if (block.count() > 0) {
                receiver.onBlock(name, block, timeMs);
                while (receiver.isPaused()) {
                    receiver.resume();
                }
            }
            return block.count() > 0;
        }
    }
}
