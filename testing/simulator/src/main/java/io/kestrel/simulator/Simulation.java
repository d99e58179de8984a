package io.kestrel.simulator;

import io.kestrel.protocol.Request;
import io.kestrel.simulator.exchange.Auctioneer;
import io.kestrel.simulator.exchange.Buster;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.exchange.Greedy;
import io.kestrel.simulator.exchange.Halts;
import io.kestrel.simulator.exchange.Tariffs;
import io.kestrel.simulator.exchange.Watchers;
import io.kestrel.simulator.fault.BusOutage;
import io.kestrel.simulator.fault.LoneFault;
import io.kestrel.simulator.fault.LostGroup;
import io.kestrel.simulator.fault.Nemesis;
import io.kestrel.simulator.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One seed: open a random exchange, trade through random faults, heal, trade again and audit. */
public final class Simulation {
    /** The seeds up to here neither halt nor lose a group, so that they trade throughout. */
    static final long LAST_PLAIN_SEED = 2_048;

    /** Beyond this, most traders give their requests deadlines, some of which any fault outlasts. */
    static final long LAST_PATIENT_SEED = 4_096;

    /** Beyond this, orders expire, accounts are watched, and trades are busted, mostly across two groups. */
    static final long LAST_UNWATCHED_SEED = 1_000_000;

    /** Beyond this, single lanes hang, and links narrow. */
    static final long LAST_WHOLE_FAULTS_SEED = 50_000_000;

    /** Beyond this, every trader has the Java client's default deadline. */
    static final long LAST_HASTY_SEED = 1_000_000_000;

    private static final int MOST_UNANSWERED = 200;

    /**
     * How a seed ended.
     *
     * @param hash equal for two runs only if every frame and event had the same content and time
     */
    public record Verdict(
            long seed, Optional<Throwable> failure, Set<Situation> reached, long hash, long simulatedNs) {}

    private Simulation() {}

    public static Verdict run(long seed) {
        return run(seed, exchange -> {});
    }

    /** {@code observer} may add listeners before anything runs. */
    public static Verdict run(long seed, Consumer<Exchange> observer) {
        World world = new World(seed);
        Set<Situation> reached = EnumSet.noneOf(Situation.class);
        Optional<Throwable> failure = Optional.empty();
        try {
            ExchangeSize shape = ExchangeSize.draw(world);
            if (seed > LAST_UNWATCHED_SEED && seed % 3 != 0) {
                shape = new ExchangeSize(
                        shape.replicas(), 2, shape.matchingGroups(), shape.busGroups(), shape.tuning());
            }
            Exchange exchange = new Exchange(world, shape);
            Situation.watch(exchange, reached);
            observer.accept(exchange);
            play(seed, exchange);
        } catch (AssertionError | RuntimeException | StackOverflowError e) {
            failure = Optional.of(e);
        }
        return new Verdict(seed, failure, reached, world.trace().hash(), world.nowNs());
    }

    /** This and {@link #halts} go by the seed's number, so that any few dozen seeds have each. */
    static boolean losesGroup(long seed) {
        return seed > LAST_PLAIN_SEED && seed % 15 == 7;
    }

    private static boolean losesBus(long seed) {
        return seed % 7 == 2;
    }

    static boolean halts(long seed) {
        return seed > LAST_PLAIN_SEED && seed % 4 == 3;
    }

    private static void play(long seed, Exchange exchange) {
        World world = exchange.world();
        world.trace().event("exchange", "* " + exchange.shape());
        boolean losesGroup = losesGroup(seed);
        if (losesGroup) {
            exchange.traders().askForCancelOnDisconnect(account -> account % 3 != 0);
        }
        if (seed > LAST_PLAIN_SEED && seed % 3 == 1) {
            exchange.traders().askForEarlyAnswers();
        }
        if (seed > LAST_HASTY_SEED) {
            exchange.traders().setDeadlines(account -> Request.DEFAULT_DEADLINE_MS);
        } else if (seed > LAST_PATIENT_SEED) {
            exchange.traders().setDeadlines(account -> account % 3 == 0 ? 0 : account % 3 == 1 ? 20 : 300);
        }
        exchange.open();
        Optional<Halts> halts = halts(seed) ? Optional.of(new Halts(exchange)) : Optional.empty();
        Optional<Tariffs> tariffs =
                seed > LAST_PLAIN_SEED && seed % 4 == 1 ? Optional.of(new Tariffs(exchange)) : Optional.empty();
        Optional<Auctioneer> auctioneer =
                (seed > LAST_PLAIN_SEED && seed % 8 == 5) ? Optional.of(new Auctioneer(exchange)) : Optional.empty();
        Optional<Greedy> greedy = Greedy.joinFor(seed, exchange);
        Optional<Watchers> watchers =
                seed > LAST_UNWATCHED_SEED ? Optional.of(new Watchers(exchange)) : Optional.empty();
        // Streams with small budgets refuse orders by themselves.
        boolean hasAmpleBudget = exchange.shape().tuning().streamBudgetBytes() > 1 << 20;
        if (hasAmpleBudget && world.chance(0.15)) {
            exchange.trade(20);
            world.pick(List.of(LoneFault.values()))
                    .play(exchange, world.pick(exchange.groups()).name(), world.pick(List.of(LoneFault.Way.values())));
        }
        Nemesis nemesis = new Nemesis(exchange, seed > LAST_WHOLE_FAULTS_SEED);
        nemesis.start();
        if (watchers.isPresent()) {
            exchange.traders().beginExpiries();
        }
        long meanGapNs = world.spread(5 * World.MILLIS, 40 * World.MILLIS);
        long endNs = world.nowNs() + world.random().nextLong(World.SECONDS, 5 * World.SECONDS);
        while (world.nowNs() < endNs) {
            if (exchange.traders().unanswered() < MOST_UNANSWERED) {
                exchange.traders().send((int) world.spread(1, world.chance(0.05) ? MOST_UNANSWERED : 8));
            }
            halts.filter(operator -> world.chance(0.1)).ifPresent(Halts::changeOne);
            tariffs.filter(operator -> world.chance(0.05)).ifPresent(Tariffs::changeOne);
            auctioneer.filter(operator -> world.chance(0.1)).ifPresent(Auctioneer::changeOne);
            watchers.filter(all -> world.chance(0.05)).ifPresent(Watchers::hangUpOne);
            if (watchers.isPresent() && world.chance(0.1)) {
                Buster.bustOne(exchange);
            }
            if (world.chance(0.03)) {
                exchange.topUp();
            }
            world.runFor(world.random().nextLong(2 * meanGapNs));
        }
        nemesis.heal();
        if (watchers.isPresent()) {
            exchange.endExpiries();
        }
        auctioneer.ifPresent(Auctioneer::openAll);
        if (halts.isPresent()) {
            greedy.ifPresent(Greedy::leave);
            greedy = Optional.empty();
            halts.get().checkAndEnd();
        }
        exchange.awaitTrading();
        greedy.ifPresent(Greedy::leave);
        if (losesGroup) {
            LostGroup.play(exchange);
        }
        if (losesBus(seed) && hasAmpleBudget) {
            exchange.drainAndAudit();
            world.pick(List.of(BusOutage.values())).play(exchange);
        }
        exchange.drainAndAudit();
        watchers.ifPresent(Watchers::awaitAll);
    }
}
