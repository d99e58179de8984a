package io.kestrel.simulator.fault;

import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Injects faults at random. Each seed draws its own mix, since a fault that is always on hides what others do. */
public final class Nemesis {
    private final Exchange exchange;
    private final World world;
    private final Episodes episodes;
    private final Operations operations;
    private final List<Runnable> mix = new ArrayList<>();
    private final long meanGapNs;

    /** {@code partial} adds the faults that hang one thread of a node, or narrow its links. */
    public Nemesis(Exchange exchange, boolean partial) {
        this.exchange = exchange;
        world = exchange.world();
        meanGapNs = world.spread(20 * World.MILLIS, 500 * World.MILLIS);
        // Frequent faults are mostly kept short, or the exchange would do nothing between them.
        episodes = new Episodes(world, world.chance(0.3) ? 5 * World.SECONDS : 8 * meanGapNs);
        Targets targets = new Targets(exchange);
        operations = new Operations(exchange, targets);
        int replicas = exchange.shape().replicas();
        boolean changesMembers = replicas > Operations.FEWEST_MEMBERS && world.chance(0.5);
        ProcessFaults processes = new ProcessFaults(world, targets, episodes);
        NetworkFaults network = new NetworkFaults(world, targets, episodes);
        DataLoss data = new DataLoss(
                exchange, targets, episodes, network, changesMembers ? Operations.FEWEST_MEMBERS : replicas);

        mix.add(processes::crash);
        maybe(processes::cutPower, processes::haltInAWrite, processes::freeze, processes::jumpClock);
        maybe(processes::slowDisks, processes::stickDisk, processes::fillDisk, processes::nearlyFillDisk);
        maybe(processes::slowProcessor, processes::slowProcessor, network::cutFromCallers, processes::forceUndos);
        maybe(network::isolate, network::isolateFromPeers, network::separateGroups, network::cutAtRandom);
        maybe(network::stallLinks, network::breakLinks, network::silenceLinks);
        maybe(
                data::wipe,
                data::rollBack,
                data::swapInForeignDisk,
                data::damageFiles,
                data::failSync,
                data::forgetASuccessor);
        maybe(operations::handOver, operations::stop, operations::takeSnapshot);
        if (partial) {
            mix.add(processes::hangLane);
            mix.add(network::narrowLinks);
        }
        if (changesMembers) {
            mix.addAll(Collections.nCopies(4, operations::changeMembers));
        }
    }

    public void start() {
        world.network().setDelays(world.spread(100 * World.MICROS, 3 * World.MILLIS), world.chance(0.3) ? 0.02 : 0);
        world.network().setSocketBufferBytes((int) world.spread(256, 1 << 20));
        world.network().setLingerChance(world.chance(0.4) ? 0.5 : 0);
        long diskLatencyNs = world.spread(200 * World.MICROS, 5 * World.MILLIS);
        for (SimHost host : world.hosts()) {
            host.disk().setLongestLatencyNs(diskLatencyNs * world.spread(1, 4));
            host.onStop(() -> restartLater(host));
        }
        if (world.chance(0.4)) {
            world.trace().onEvent(this::ambush);
        }
        strikeLater();
        readLater();
    }

    /** Ends every fault that an operator or time would end. Lost data stays lost, and silent links stay silent. */
    public void heal() {
        world.trace().event("nemesis", "* heals everything");
        episodes.endAll();
        world.network().retimeFramesUnderWay();
        world.network().setDelays(300 * World.MICROS, 0);
        world.network().setLingerChance(0);
        world.hosts().forEach(SimHost::start);
        exchange.awaitOutput();
        operations.restoreMembers();
        exchange.settings().checkAndChange();
    }

    private void maybe(Runnable... faults) {
        for (Runnable fault : faults) {
            if (world.chance(0.4)) {
                mix.addAll(Collections.nCopies(1 + world.random().nextInt(3), fault));
            }
        }
    }

    /** Faults often come in clusters. */
    private void strikeLater() {
        episodes.unlessOver(world.random().nextLong(world.chance(0.3) ? 10 * World.MILLIS : 2 * meanGapNs), () -> {
            world.pick(mix).run();
            strikeLater();
        });
    }

    private void readLater() {
        episodes.unlessOver(world.random().nextLong(300 * World.MILLIS), () -> {
            operations.readRange();
            exchange.query();
            exchange.settings().checkAndChange();
            readLater();
        });
    }

    /** A node logs when it does something rare, which is just when a fault is least likely to have been foreseen. */
    private void ambush(String name, String event) {
        if (!event.startsWith("*") && world.chance(event.startsWith("took") ? 0.01 : 0.08)) {
            exchange.replicas().stream()
                    .filter(replica -> replica.name().equals(name))
                    .forEach(replica -> episodes.unlessOver(
                            world.spread(10 * World.MICROS, 10 * World.MILLIS), () -> strike(replica.host())));
        }
    }

    private void strike(SimHost host) {
        switch (world.random().nextInt(3)) {
            case 0 -> host.crash();
            case 1 -> host.cutPower();
            default -> {
                host.pause();
                episodes.endLater(host::resume);
            }
        }
    }

    private void restartLater(SimHost host) {
        world.after(episodes.isOver() ? World.MILLIS : episodes.drawDurationNs() / 2, () -> {
            if (!episodes.isOver() && world.chance(0.05)) {
                host.haltAfterWrites((int) world.spread(1, 20), world.chance(0.5));
                episodes.endLater(host::cancelHalt);
            }
            host.start();
        });
    }
}
