package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Caller;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.gateway.session.submit.SharedSubmitter;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each order of two shared accounts goes through two APIs at once, and again until both have a final answer. */
class SharedRetriesTest {
    private static final int VALID_MS = 400;

    /** Order management's and matching's. */
    private static final int DATES_APART_MS = 20;

    /** A report, as a watcher gets it. */
    private record Heard(String id, Report.Kind kind, long request, boolean takes, long timeMs) {}

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("shared.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itIsDecidedOnceAndInTimeWhateverFails(long seed) {
        Run run = new Run(seed);
        for (int round = 0; round < 150; round++) {
            run.order(round % 2 == 0);
            if (run.random.nextInt(12) == 0) {
                run.strike();
            }
            run.world.runFor(run.random.nextLong(1, 40) * MILLIS);
        }
        run.floor.await("every answer is final", () -> run.answers.size() == 2 * run.sent.size());
        run.world.runFor(5 * SECONDS);

        for (SharedRequest order : run.sent) {
            List<Heard> own = run.heard.stream()
                    .filter(report -> report.id.equals(order.id().toString()))
                    .toList();
            assertThat(own)
                    .filteredOn(report -> report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED)
                    .hasSize(1);
            assertThat(run.answers)
                    .filteredOn(answer -> answer.getKey().equals(order))
                    .extracting(Map.Entry::getValue)
                    .allMatch(answer -> answer.request() == own.get(0).request
                            && answer.isAccepted() == (own.get(0).kind == Report.Kind.ACCEPTED));
            assertThat(own)
                    .filteredOn(Heard::takes)
                    .allMatch(fill -> fill.timeMs <= order.id().timeMs() + VALID_MS + DATES_APART_MS);
        }
        assertThat(run.heard).anyMatch(Heard::takes);
    }

    @Test
    void aBackupsPauseHoldsThemToo() {
        Run run = new Run(1);
        SimReplica leader = run.floor.exchange.awaitLeader(run.floor.exchange.group("oms-1"));
        run.floor.await(
                "the input is held",
                run.floor.exchange.operator().control(leader, call -> new NodeMessage.HoldInput(call, 300))::isDone);

        run.order(true);
        run.world.runFor(200 * MILLIS);
        assertThat(run.answers).isEmpty();
        run.world.runFor(200 * MILLIS);
        assertThat(run.answers).hasSize(2);
    }

    private static final class Run implements TraderListener {
        final List<Heard> heard = new ArrayList<>();
        final TradingFloor floor;
        final World world;
        final SplittableRandom random;
        final List<SharedRequest> sent = new ArrayList<>();
        final List<Map.Entry<SharedRequest, SharedAnswer>> answers = new ArrayList<>();

        private final List<SimHost> apis = new ArrayList<>();

        /** By each API's name: the orders that it has yet to be given. */
        private final Map<String, List<SharedRequest>> due = new HashMap<>();

        Run(long seed) {
            random = new SplittableRandom(seed);
            floor = new TradingFloor(1, 1L << 30, 1L << 30, seed);
            world = floor.world;
            for (int api = 0; api < 2; api++) {
                String name = "api-" + api;
                floor.change(1, new OmsChange.SetShared(FIRST_ACCOUNT + api, true, false));
                due.put(name, new ArrayList<>());
                apis.add(world.addHost(name, (platform, disk, scratchpad) -> serve(platform, name)));
            }
            apis.forEach(SimHost::start);
            for (int account = FIRST_ACCOUNT; account < FIRST_ACCOUNT + 2; account++) {
                var watcher = floor.loop()
                        .open(
                                List.of(TradingFloor.WATCHED),
                                SimKeys.of(Scope.WATCH, "" + account),
                                TraderOptions.DEFAULT,
                                this);
                floor.await("it is watched", watcher::isLoggedOn);
            }
        }

        @Override
        public void onReport(Report report) {
            heard.add(new Heard(
                    report.clientOrderId(),
                    report.kind,
                    report.request,
                    report.kind == Report.Kind.FILL && !report.maker,
                    report.timeMs));
        }

        void order(boolean buy) {
            sent.add(new SharedRequest(
                    new TradeKey(FIRST_ACCOUNT + (buy ? 0 : 1), 1, 0),
                    RequestId.at(floor.desk.trueEpochMillis(), random),
                    0,
                    VALID_MS,
                    RequestId.NONE,
                    SharedRequest.Terms.of(TradingFloor.request(buy, TimeInForce.GTC), true)));
            due.values().forEach(orders -> orders.add(sent.get(sent.size() - 1)));
        }

        void strike() {
            Group group = floor.exchange.group(random.nextBoolean() ? "oms-1" : "matching-1");
            SimHost leader = floor.exchange.awaitLeader(group).host();
            SimHost api = apis.get(random.nextInt(2));
            long forNs = random.nextLong(20, 1_500) * MILLIS;
            switch (random.nextInt(4)) {
                case 0 -> strike(leader, SimHost::pause, forNs, SimHost::resume);
                case 1 -> strike(leader, SimHost::crash, forNs, SimHost::start);
                case 2 -> strike(api, SimHost::pause, 5 * forNs, SimHost::resume);
                default ->
                    strike(
                            api,
                            from -> world.network().delay(from, leader, forNs),
                            forNs,
                            from -> world.network().delay(from, leader, 0));
            }
        }

        private void strike(SimHost host, Consumer<SimHost> fault, long forNs, Consumer<SimHost> end) {
            fault.accept(host);
            world.after(forNs, () -> end.accept(host));
        }

        private void serve(Platform platform, String name) {
            Caller caller = new Caller(platform, floor.usual.members("oms-1"), SimKeys.of(Scope.API, name));
            var submitter = new SharedSubmitter(
                    (call, answer) -> send(caller, call, answer), platform::nanoTime, platform::wakeBy);
            List<SharedRequest> orders = requireNonNull(due.get(name));
            platform.add(nowNs -> {
                List<SharedRequest> taken = List.copyOf(orders);
                orders.clear();
                taken.forEach(order -> submitter.submit(order, answer -> {
                    if (answer.isFinal()) {
                        answers.add(Map.entry(order, answer));
                    } else {
                        orders.add(order);
                    }
                }));
                caller.poll(nowNs);
                submitter.poll(nowNs);
                platform.wakeBy(nowNs + 5 * MILLIS);
                return false;
            });
        }

        private static Runnable send(Caller caller, OmsCall call, Consumer<OmsReply> answer) {
            long number = caller.call(call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), new Caller.Answer() {
                @Override
                public void onReply(DirectBuffer body) {
                    answer.accept(OmsReply.CODEC.decode(body));
                }

                @Override
                public void onRejected(String cause) {
                    answer.accept(new OmsReply.Failed(cause));
                }
            });
            return () -> caller.cancel(number);
        }
    }
}
