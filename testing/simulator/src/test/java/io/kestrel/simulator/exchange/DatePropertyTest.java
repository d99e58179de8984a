package io.kestrel.simulator.exchange;

import static io.kestrel.replication.raft.GroupClock.FOLLOWED_MS;
import static io.kestrel.simulator.world.World.MILLIS;
import static io.kestrel.simulator.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Trade;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Dates by the simulator's true time, while any wall clocks jump by 1 ms to 400 days among other faults. */
class DatePropertyTest {
    private static final int ROUNDS = 120;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("date.seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileOneMemberKeepsItsDateNoneIsOffAndNoExpiryIsLate(long seed) {
        Run run = new Run(seed, false);
        long errorMs = run.allowedErrorMs();

        assertThat(run.sentErrorsMs).isNotEmpty().allMatch(sentMs -> Math.abs(sentMs) <= errorMs);
        assertThat(run.venue.trades()).isNotEmpty();
        for (Trade trade : run.venue.trades()) {
            long boughtMs = requireNonNull(run.buysMs.get(trade.buyerRequest));
            assertThat(trade.timeMs).isBetween(boughtMs - errorMs, run.venue.trueMs() + errorMs);
            assertThat(run.expiriesMs.get(trade.sellerRequest)).isGreaterThan(boughtMs - errorMs);
        }
        assertThat(run.venue.closingsMs()).isNotEmpty().allMatch(timeMs -> timeMs <= run.venue.trueMs() + errorMs);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noDayIsClosedEarlyButByTenMinutesForEachReboot(long seed) {
        Run run = new Run(seed, true);

        long errorMs = run.allowedErrorMs() + run.powerCuts * TimeUnit.MINUTES.toMillis(10);
        assertThat(run.venue.closingsMs()).isNotEmpty().allMatch(timeMs -> timeMs <= run.venue.trueMs() + errorMs);
    }

    private static final class Run {
        final DatedFloor venue;
        final Map<Long, Long> buysMs = new HashMap<>();
        final Map<Long, Long> expiriesMs = new HashMap<>();

        /** How far off order management's date was in each of its calls to matching. */
        final List<Long> sentErrorsMs = new ArrayList<>();

        int powerCuts;

        private final SplittableRandom random;
        private final World world;
        private final boolean allMayReboot;
        private final List<List<SimHost>> groups = new ArrayList<>();
        private final TreeSet<Long> clockErrorsMs = new TreeSet<>(List.of(0L));

        Run(long seed, boolean allMayReboot) {
            this.allMayReboot = allMayReboot;
            random = new SplittableRandom(seed);
            int omsGroups = 1 + (int) (seed % 2);
            venue = new DatedFloor(omsGroups, seed);
            world = venue.world;
            for (int group = 1; group <= omsGroups; group++) {
                groups.add(venue.hostsOf("oms-" + group));
            }
            groups.add(venue.hostsOf("matching-1"));
            venue.floor.exchange.wiretap().listen((link, message) -> {
                if (message instanceof NodeMessage.Append append && append.dateMs() != 0) {
                    sentErrorsMs.add(append.dateMs() - venue.trueMs());
                }
            });
            for (int round = 0; round < ROUNDS; round++) {
                play(round);
                if (round > 2 && random.nextInt(6) == 0) {
                    jump();
                }
                if (round > 2 && random.nextInt(12) == 0) {
                    addFault();
                }
            }
            world.runFor(4 * SECONDS);
            venue.settle();
        }

        /** A second, and the furthest that steps which may be followed can have led from the true time. */
        long allowedErrorMs() {
            long latestMs = 0;
            for (long errorMs : clockErrorsMs.tailSet(0L)) {
                latestMs = errorMs - latestMs <= FOLLOWED_MS ? errorMs : latestMs;
            }
            long earliestMs = 0;
            for (long errorMs : clockErrorsMs.headSet(0L, true).descendingSet()) {
                earliestMs = earliestMs - errorMs <= FOLLOWED_MS ? errorMs : earliestMs;
            }
            return 1_000 + Math.max(latestMs, -earliestMs);
        }

        /** Sells outnumber buys, so that some wait until they expire. A reader's clock is one of order management's. */
        private void play(int round) {
            long expiryMs = venue.trueMs() + random.nextLong(200, 1_500);
            expiriesMs.put(venue.sell(expiryMs), expiryMs);
            if (round % 2 == 1) {
                buysMs.put(venue.buy(), venue.trueMs());
            }
            if (round % 10 == 0) {
                venue.closeDays(
                        groups.get(0).get(random.nextInt(3)).epochMillis(),
                        reply -> assertThat(reply).isInstanceOfAny(OmsReply.DaysClosed.class, OmsReply.Failed.class));
            }
            world.runFor(100 * MILLIS);
        }

        private void jump() {
            long millis = (long) Math.pow((double) TimeUnit.DAYS.toMillis(400), random.nextDouble());
            long signedMs = random.nextBoolean() ? millis : -millis;
            boolean sets = random.nextInt(4) == 0;
            List<SimHost> hosts = random.nextInt(3) == 0
                    ? groups.stream().flatMap(List::stream).toList()
                    : someHosts();
            for (SimHost host : hosts) {
                host.jumpWallClock(sets ? venue.trueMs() - host.epochMillis() : signedMs);
                clockErrorsMs.add(host.epochMillis() - venue.trueMs());
            }
        }

        private void addFault() {
            List<SimHost> hosts = someHosts();
            long forNs = random.nextLong(20, 3_000) * MILLIS;
            switch (random.nextInt(4)) {
                case 0 -> strike(hosts, SimHost::pause, forNs, SimHost::resume);
                case 1 -> strike(hosts, SimHost::crash, forNs, SimHost::start);
                case 2 -> {
                    powerCuts++;
                    strike(
                            allMayReboot
                                    ? groups.get(random.nextInt(groups.size() - 1))
                                    : hosts.stream()
                                            .filter(this::mayLoseItsDate)
                                            .toList(),
                            SimHost::cutPower,
                            forNs,
                            SimHost::start);
                }
                default -> {
                    List<SimHost> others = groups.get(random.nextInt(groups.size()));
                    long delayNs = random.nextLong(10, 900) * MILLIS;
                    strike(
                            hosts,
                            from -> others.forEach(to -> world.network().delay(from, to, delayNs)),
                            forNs,
                            from -> others.forEach(to -> world.network().delay(from, to, 0)));
                }
            }
        }

        /** All of matching may, since it then takes order management's. */
        private boolean mayLoseItsDate(SimHost host) {
            return !host.name().matches("oms-.*-a");
        }

        private void strike(List<SimHost> hosts, Consumer<SimHost> fault, long forNs, Consumer<SimHost> cure) {
            hosts.forEach(fault);
            world.after(forNs, () -> hosts.forEach(cure));
        }

        private List<SimHost> someHosts() {
            boolean all = random.nextBoolean();
            return groups.get(random.nextInt(groups.size())).stream()
                    .filter(host -> all || random.nextBoolean())
                    .toList();
        }
    }
}
