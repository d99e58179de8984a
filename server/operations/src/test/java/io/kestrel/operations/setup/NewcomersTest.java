package io.kestrel.operations.setup;

import static io.kestrel.protocol.TradingState.CANCEL_ONLY;
import static io.kestrel.protocol.TradingState.HALTED;
import static io.kestrel.protocol.TradingState.OPEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.oms.OmsMachine;
import io.kestrel.operations.Broadcast;
import io.kestrel.operations.DiscardedOutput;
import io.kestrel.operations.FakeLeader;
import io.kestrel.operations.Venue;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NewcomersTest {
    private static final Identity OPERATOR = new Identity(Scope.ADMIN, "operator", 1);
    private static final int MOST_CALLS = 12;

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final EventLoop loop = EventLoop.server("oms", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
    private final Connections connections = new Connections(keys.issue(OPERATOR), Tls.NONE);
    private final EventLoop rivalLoop =
            EventLoop.server("rival", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
    private final Connections rivalConnections = new Connections(keys.issue(OPERATOR), Tls.NONE);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicInteger calls = new AtomicInteger();
    private final Group first;
    private final Group added;
    private volatile IntConsumer beforeCall = call -> {};

    NewcomersTest() throws IOException {
        first = new Group(1);
        added = new Group(2);
    }

    @AfterEach
    void close() {
        connections.close();
        loop.close();
        rivalConnections.close();
        rivalLoop.close();
        threads.shutdown();
    }

    @Test
    void aHaltOfTheVenueStandsWheneverItReachesEachGroup() {
        haltAtEveryMoment(0, OPEN);
        haltAtEveryMoment(0, CANCEL_ONLY);
    }

    @Test
    void aHaltOfAnInstrumentStandsWheneverItReachesEachGroup() {
        haltAtEveryMoment(1, CANCEL_ONLY);
        haltAtEveryMoment(1, OPEN);
    }

    @Test
    void aNewGroupTakesTheFirstGroupsHaltsAndLimits() {
        first.apply(new OmsChange.SetTrading(0, CANCEL_ONLY));
        first.apply(new OmsChange.SetTrading(1, HALTED));
        first.apply(new OmsChange.SetLimits(0, 7, 9));

        Newcomers.copySettings(List.of(first.client, added.client));

        assertThat(List.of(added.state(0), added.state(1))).containsExactly(CANCEL_ONLY, HALTED);
        assertThat(added.client.venue().ordersPerSecond()).isEqualTo(7);
        assertThat(added.client.venue().openOrdersLimit()).isEqualTo(9);
    }

    @Test
    void aNewGroupWhoseDateDiffersIsNotSetUp() {
        List<OmsClient> groups = List.of(first.client, added.client);
        for (long errorMs : new long[] {-300_000, 300_000}) {
            added.dateMs = first.dateMs + errorMs;
            assertThatThrownBy(() -> Newcomers.requireSameDates(groups))
                    .hasMessageContainingAll("the date of oms-2", "kestrel set-time");
        }
        added.dateMs = first.dateMs - 500;
        Newcomers.requireSameDates(groups);

        // A group that has accounts must not keep the venue from starting.
        added.apply(new OmsChange.SetSupplyCap(1_000));
        added.dateMs = first.dateMs - 300_000;
        Newcomers.requireSameDates(groups);
    }

    @Test
    void aResumeOrALimitStandsWheneverTheCopyRunsBesideIt() {
        for (int at = 0; at < 2 * MOST_CALLS; at++) {
            for (boolean copyInside : List.of(true, false)) {
                first.apply(new OmsChange.SetTrading(0, HALTED));
                sendBeside(new OmsChange.SetTrading(0, OPEN), at, copyInside);
                assertThat(List.of(first.state(0), added.state(0))).containsOnly(OPEN);

                int limit = 2 * at + (copyInside ? 1 : 2);
                sendBeside(new OmsChange.SetLimits(0, limit, 9), at, copyInside);
                assertThat(List.of(first, added))
                        .allMatch(group -> group.client.venue().ordersPerSecond() == limit);
            }
        }
    }

    /** One of the two runs whole before the other's call. Only a change that says that it has failed is sent again. */
    private void sendBeside(OmsChange change, int at, boolean copyInside) {
        Consumer<List<OmsClient>> send = groups -> new Broadcast(groups, threads).send(change);
        Consumer<List<OmsClient>> outer = copyInside ? send : Newcomers::copySettings;
        Consumer<List<OmsClient>> inner = copyInside ? Newcomers::copySettings : send;
        calls.set(0);
        beforeCall = call -> {
            if (call == at) {
                CompletableFuture.runAsync(() -> inner.accept(List.of(first.rival, added.rival)), threads)
                        .join();
            }
        };
        try {
            outer.accept(List.of(first.client, added.client));
        } catch (KestrelException e) {
            assertThat(e).hasMessageContaining("the same setting has been changed");
            if (copyInside) {
                outer.accept(List.of(first.client, added.client));
            }
        }
        if (calls.get() <= at) {
            beforeCall.accept(at);
        }
        beforeCall = call -> {};
    }

    private void haltAtEveryMoment(int instrument, TradingState before) {
        for (int atFirst = 0; atFirst < MOST_CALLS; atFirst++) {
            for (int atAdded = 0; atAdded < MOST_CALLS; atAdded++) {
                first.apply(new OmsChange.SetTrading(instrument, before));
                added.apply(new OmsChange.SetTrading(instrument, OPEN));

                copyBeside(new OmsChange.SetTrading(instrument, HALTED), atFirst, atAdded);

                assertThat(List.of(first.state(instrument), added.state(instrument)))
                        .as("%s, and halted before calls %d and %d", before, atFirst, atAdded)
                        .containsOnly(HALTED);
            }
        }
    }

    private void copyBeside(OmsChange change, int atFirst, int atAdded) {
        IntConsumer rival = call -> {
            if (call == atFirst) {
                first.apply(change);
            }
            if (call == atAdded) {
                added.apply(change);
            }
        };
        calls.set(0);
        beforeCall = rival;
        try {
            Newcomers.copySettings(List.of(first.client, added.client));
        } catch (KestrelException e) {
            assertThat(e).hasMessageContaining("the same setting has been changed");
        }
        beforeCall = call -> {};
        for (int call = calls.get(); call < MOST_CALLS; call++) {
            rival.accept(call);
        }
    }

    /** A leader with a real machine and no log. Its matching group confirms everything at once, and decides nothing. */
    private final class Group {
        final OmsClient client;
        /** Is served while a call of the other client is held up. */
        final OmsClient rival;

        volatile long dateMs = 1_800_000_000_000L;

        private final int number;
        private final OmsMachine machine;

        Group(int number) throws IOException {
            this.number = number;
            machine = new OmsMachine(number, stream -> new DiscardedOutput());
            machine.startRules(OmsMachine.RULES_VERSION, 1);
            apply(new OmsChange.ListInstruments(List.of(new Instrument(1, "I1", "1", "1", 1))));
            client = connections.oms(serve(loop, () -> beforeCall.accept(calls.getAndIncrement())));
            rival = rivalConnections.oms(serve(rivalLoop, () -> {}));
        }

        private List<Member> serve(EventLoop on, Runnable first) throws IOException {
            return new FakeLeader("oms-" + number, on, call -> {
                        first.run();
                        return answer(call.query(), call.body());
                    })
                    .members;
        }

        void apply(OmsChange change) {
            assertThat(OmsReply.CODEC.decode(answer(false, OmsCall.CODEC.encode(new OmsCall.Admin(OPERATOR, change)))))
                    .isInstanceOf(OmsReply.Done.class);
        }

        TradingState state(int instrument) {
            return instrument == 0
                    ? client.venue().state()
                    : Venue.instrumentsOf(client).get(0).ownState();
        }

        private synchronized DirectBuffer answer(boolean query, DirectBuffer body) {
            if (OmsCall.CODEC.decode(body) instanceof OmsCall.GetDate) {
                return OmsReply.CODEC.encode(new OmsReply.Date(dateMs, ""));
            }
            Writer receipts = new Writer();
            Receipt.CODEC
                    .write(new Receipt(number, 1, (int) machine.awaitingReceipt(1)), receipts.beginMessage())
                    .endMessage();
            machine.onBlock(Streams.receipts(1, number), Block.of(Position.START, 1, receipts.view()), 1);
            return Writer.copyOf(query ? machine.onQuery(body) : machine.onCommand(body, 1));
        }
    }
}
