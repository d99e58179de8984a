package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Deadlines by the simulator's true time, while any wall clocks jump by 1 ms to 400 days. */
class DeadlinePropertyTest {
    private static final int LIFE_MS = 600;
    private static final int ORDERS = 240;

    /** The trader's quickest reading, and rounding. */
    private static final long READING_NS = 5 * MILLIS;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noOrderIsLoggedIntoABookAfterItsDeadline(long seed) {
        Run run = new Run(seed);

        List<Long> resting = run.trade(run::addFault);

        assertThat(resting).isNotEmpty();
        assertThat(resting).filteredOn(run::wasLoggedLate).as("late orders").isEmpty();
    }

    /** So refusing every order cannot pass. */
    @ParameterizedTest
    @MethodSource("seeds")
    void ifJumpsAreTheOnlyFaultsNoDeadlineExpires(long seed) {
        Run run = new Run(seed);

        assertThat(run.trade(() -> {})).hasSize(ORDERS);
        assertThat(run.alice.disconnects).isEmpty();
    }

    private static final class Run {
        private record Arrival(long id, long request, long atNs) {}

        private final SplittableRandom random;
        private final TradingFloor floor;
        private final World world;
        private final Seat alice;
        private final List<List<SimHost>> tiers;
        private final Map<Long, Long> deadlinesNs = new HashMap<>();

        /** The arrivals of orders at matching, less those that a later fence showed not to have been logged. */
        private final List<Arrival> arrivals = new ArrayList<>();

        private final Map<SimLink, Long> fencesNs = new HashMap<>();

        Run(long seed) {
            random = new SplittableRandom(seed);
            floor = new TradingFloor(1, 1L << 30, 1L << 30, seed);
            world = floor.world;
            alice = floor.logOn(FIRST_ACCOUNT, TraderOptions.DEFAULT.withDeadlineMs(LIFE_MS), WATCHED, OTHER);
            tiers = List.of(
                    List.of(floor.gatewayHost, floor.exchange.gateways().get(0)),
                    floor.exchange.group("oms-1").hosts(),
                    floor.exchange.group("matching-1").hosts());
            world.trace().onReceive(this::onArrival);
            floor.exchange.wiretap().listen(this::onSend);
        }

        /** Returns the orders that rest in the end. */
        List<Long> trade(Runnable fault) {
            for (long request = 1; request <= ORDERS; request++) {
                if (random.nextInt(15) == 0) {
                    jump();
                }
                if (request > 1 && random.nextInt(30) == 0) {
                    fault.run();
                }
                deadlinesNs.put(request, world.nowNs() + LIFE_MS * MILLIS + READING_NS);
                alice.order(1, true, GTC);
                world.runFor(50 * MILLIS);
            }
            world.runFor(4 * SECONDS);
            floor.await("all are answered", () -> alice.answers.size() == ORDERS);
            world.runFor(SECONDS);
            return floor.orders(FIRST_ACCOUNT).stream()
                    .map(OmsReply.Order::request)
                    .toList();
        }

        boolean wasLoggedLate(long request) {
            long firstNs = arrivals.stream()
                    .filter(arrival -> arrival.request == request)
                    .mapToLong(Arrival::atNs)
                    .min()
                    .orElseThrow();
            return firstNs > requireNonNull(deadlinesNs.get(request));
        }

        private void jump() {
            long millis = (long) Math.pow((double) TimeUnit.DAYS.toMillis(400), random.nextDouble());
            long signedMs = random.nextBoolean() ? millis : -millis;
            Stream<SimHost> hosts = random.nextInt(3) == 0
                    ? Stream.concat(Stream.of(floor.desk), tiers.stream().flatMap(List::stream))
                    : someOf(random.nextInt(tiers.size())).stream();
            hosts.forEach(host -> host.jumpWallClock(signedMs));
        }

        void addFault() {
            int tier = random.nextInt(tiers.size());
            List<SimHost> hosts = someOf(tier);
            long forNs = random.nextLong(20, 3_000) * MILLIS;
            switch (random.nextInt(5)) {
                case 0 -> strike(hosts, SimHost::pause, forNs, SimHost::resume);
                case 1 -> strike(hosts, SimHost::crash, forNs, SimHost::start);
                case 2 -> strike(hosts, SimHost::cutPower, forNs, SimHost::start);
                default -> {
                    List<SimHost> others = tiers.get(tier == 1 ? random.nextInt(tiers.size()) : 1);
                    long delayNs = random.nextLong(10, 1_500) * MILLIS;
                    strike(
                            hosts,
                            from -> others.forEach(to -> world.network().delay(from, to, delayNs)),
                            forNs,
                            from -> others.forEach(to -> world.network().delay(from, to, 0)));
                }
            }
        }

        private void strike(List<SimHost> hosts, Consumer<SimHost> fault, long forNs, Consumer<SimHost> cure) {
            hosts.forEach(fault);
            world.after(forNs, () -> hosts.forEach(cure));
        }

        private List<SimHost> someOf(int tier) {
            boolean all = random.nextBoolean();
            return tiers.get(tier).stream()
                    .filter(host -> all || random.nextBoolean())
                    .toList();
        }

        private void onArrival(SimLink link, DirectBuffer frame) {
            if (!tiers.get(2).contains(link.local())) {
                return;
            }
            if (Codec.isOfKind(frame, NodeMessage.Fence.class)) {
                fencesNs.putIfAbsent(link, world.nowNs());
            } else if (Codec.isOfKind(frame, NodeMessage.Append.class)
                    && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Append append) {
                long id = append.block().after().id();
                Reader messages = new Reader().wrap(append.block().messages());
                for (Reader message = new Reader(); messages.nextMessage(message); ) {
                    id++;
                    if (!Directive.isOne(message)) {
                        arrivals.add(new Arrival(id, new Request().read(message).number, world.nowNs()));
                    }
                }
            }
        }

        private void onSend(SimLink link, NodeMessage message) {
            if (message instanceof NodeMessage.Tail tail && tail.stream().equals(Streams.orders(1, 1))) {
                Long fenceNs = fencesNs.remove(link);
                arrivals.removeIf(arrival -> fenceNs != null
                        && arrival.atNs < fenceNs
                        && arrival.id > tail.tail().id());
            }
        }
    }
}
