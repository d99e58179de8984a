package io.kestrel.simulator.fault;

import io.kestrel.simulator.world.World;
import java.util.LinkedHashSet;
import java.util.Set;

/** Faults that are going on, each with the action that ends it. */
final class Episodes {
    private static final long SHORTEST_NS = 10 * World.MILLIS;
    private static final long LONGEST_NS = 3 * World.SECONDS;

    private final World world;
    private final Set<Runnable> endings = new LinkedHashSet<>();

    Episodes(World world) {
        this.world = world;
    }

    /** From far less than an election timeout to far more. */
    long drawDurationNs() {
        return world.spread(SHORTEST_NS, LONGEST_NS);
    }

    void endLater(Runnable ending) {
        endings.add(ending);
        world.after(drawDurationNs(), () -> end(ending));
    }

    void endAll() {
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
