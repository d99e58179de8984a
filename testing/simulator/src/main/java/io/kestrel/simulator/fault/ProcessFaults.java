package io.kestrel.simulator.fault;

import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.List;

/** Crashes, power cuts, freezes, clock jumps, and disks that misbehave without losing anything. */
record ProcessFaults(World world, Targets targets, Episodes episodes) {
    private static final long DAY_MS = 86_400_000;
    /** Long enough for a node to give up on its disk. */
    private static final long LONG_STUCK_NS = 3 * World.SECONDS;

    void crash() {
        for (SimHost host : targets.hosts()) {
            if (world.chance(0.25)) {
                // Its peers then learn of it only from its other links, as on a host where lifelines do not work.
                world.network().linksOf(host).stream().filter(SimLink::isTied).forEach(SimLink::silence);
            }
            host.crash();
        }
    }

    void cutPower() {
        targets.hosts().forEach(SimHost::cutPower);
    }

    void haltInAWrite() {
        SimHost host = targets.replica().host();
        host.haltAfterWrites((int) world.spread(1, 40), world.chance(0.5));
        episodes.endLater(host::cancelHalt);
    }

    void freeze() {
        SimHost host = targets.host();
        if (world.chance(0.25)) {
            host.stopBySignal();
        } else {
            host.pause();
        }
        episodes.endLater(host::resume);
    }

    void jumpClock() {
        targets.host().jumpWallClock((world.chance(0.5) ? 1 : -1) * world.spread(1, 400 * DAY_MS));
    }

    void slowDisks() {
        for (SimHost host : targets.hosts()) {
            host.disk().setSlow(true);
            episodes.endLater(() -> host.disk().setSlow(false));
        }
    }

    void stickDisk() {
        SimDisk disk = targets.replica().host().disk();
        disk.setStuck(true);
        episodes.endAfter(world.chance(0.5) ? LONG_STUCK_NS : episodes.drawDurationNs(), () -> disk.setStuck(false));
    }

    void hangLane() {
        SimDisk disk = targets.replica().host().disk();
        String lane = world.pick(List.of("segment-writer", "segment-reader", "snapshots", "log-files", "apply"));
        disk.setHung(lane, true);
        episodes.endAfter(
                world.chance(0.5) ? LONG_STUCK_NS : episodes.drawDurationNs(), () -> disk.setHung(lane, false));
    }

    void slowProcessor() {
        SimHost host = targets.replica().host();
        host.setStepNs(world.spread(50 * World.MICROS, 2 * World.MILLIS));
        episodes.endLater(() -> host.setStepNs(0));
    }

    void forceUndos() {
        SimReplica replica = targets.replica();
        replica.setUndoChance(1.0 / (double) world.spread(2, 20));
        episodes.endLater(() -> replica.setUndoChance(0));
    }

    void nearlyFillDisk() {
        SimDisk disk = targets.replica().host().disk();
        disk.setNearlyFull(true);
        episodes.endLater(() -> disk.setNearlyFull(false));
    }

    void fillDisk() {
        SimDisk disk = targets.replica().host().disk();
        disk.setFull(true);
        episodes.endLater(() -> disk.setFull(false));
    }
}
