package io.kestrel.simulator.fault;

import io.kestrel.simulator.world.World;
import java.util.LinkedHashSet;
import java.util.Set;

/** Faults that are going on, each with the action that ends it. */
final class Episodes {
    private static final long SHORTEST_NS = 10 * World.MILLIS;

    private final World world;
    private final long longestNs;
    private final Set<Runnable> endings = new LinkedHashSet<>();
    private boolean over;

    Episodes(World world, long longestNs) {
        this.longestNs = longestNs;
        this.world = world;
    }

    /** From far less than an election timeout to far more. */
    long drawDurationNs() {
        return world.spread(SHORTEST_NS, longestNs);
    }

    void endLater(Runnable ending) {
        endAfter(drawDurationNs(), ending);
    }

    void endAfter(long durationNs, Runnable ending) {
        endings.add(ending);
        world.after(durationNs, () -> end(ending));
    }

    /** Runs a later step of a fault, unless the faults have ended by then. */
    void unlessOver(long delayNs, Runnable step) {
        world.after(delayNs, () -> {
            if (!over) {
                step.run();
            }
        });
    }

    boolean isOver() {
        return over;
    }

    void endAll() {
        over = true;
        while (!endings.isEmpty()) {
            end(endings.iterator().next());
        }
    }

    private void end(Runnable ending) {
        if (endings.remove(ending)) {
            ending.run();
        }
    }
}
