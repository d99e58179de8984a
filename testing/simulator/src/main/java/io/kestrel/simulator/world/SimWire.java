package io.kestrel.simulator.world;

import java.util.ArrayDeque;
import java.util.List;

/** One direction of a connection. It delivers in order, however long that takes, and outlives its sender. */
final class SimWire {
    private static final long LONGEST_RETRY_NS = 20 * World.MILLIS;

    private record Packet(long dueNs, long sendingNs, int bytes, Runnable arrival) {}

    private final World world;
    private final SimHost from;
    private final SimHost to;
    private final SimHost server;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private final Runnable pump = this::pump;
    private boolean pumping;
    private boolean severed;
    private boolean readsPaused;
    private long stalledUntilNs;
    private long busyUntilNs;
    private long undeliveredBytes;

    SimWire(World world, SimHost from, SimHost to, SimHost server) {
        this.world = world;
        this.from = from;
        this.to = to;
        this.server = server;
    }

    void carry(long drawnNs, int bytes, Runnable arrival) {
        long sendingNs = world.network().sendingNs(from, to, bytes);
        if (sendingNs > 0) {
            world.network().onNarrowed(this);
        }
        busyUntilNs = Math.max(busyUntilNs, world.nowNs()) + sendingNs;
        long delayNs = busyUntilNs - world.nowNs() + drawnNs + world.network().lastingDelayNs(from, to);
        undeliveredBytes += bytes;
        if (!severed) {
            packets.add(new Packet(world.nowNs() + delayNs, sendingNs, bytes, arrival));
            if (!pumping) {
                pumping = true;
                world.after(delayNs, pump);
            }
        }
    }

    /** Sends what is on its way at the route's present rate. */
    void retime() {
        List<Packet> underWay = List.copyOf(packets);
        packets.clear();
        busyUntilNs = world.nowNs();
        for (Packet packet : underWay) {
            long sendingNs = world.network().sendingNs(from, to, packet.bytes());
            busyUntilNs += sendingNs;
            long dueNs = Math.min(packet.dueNs(), busyUntilNs + world.network().lastingDelayNs(from, to));
            packets.add(new Packet(dueNs, sendingNs, packet.bytes(), packet.arrival()));
        }
        if (!packets.isEmpty()) {
            world.after(0, pump);
        }
    }

    long undeliveredBytes() {
        return undeliveredBytes;
    }

    int arrivingBytes() {
        Packet next = packets.peek();
        if (next == null || next.sendingNs() == 0 || isHeld()) {
            return 0;
        }
        long leftNs = Math.max(0, Math.min(next.sendingNs(), next.dueNs() - world.nowNs()));
        return (int) (next.bytes() * (next.sendingNs() - leftNs) / next.sendingNs());
    }

    void pauseReads(boolean paused) {
        readsPaused = paused;
    }

    void stallFor(long durationNs) {
        stalledUntilNs = world.nowNs() + durationNs;
    }

    /** Loses any number of the newest packets. */
    void loseSomeRest() {
        for (int lost = world.random().nextInt(packets.size() + 1); lost > 0; lost--) {
            packets.removeLast();
        }
    }

    /** Loses whatever is sent from now on. */
    void sever() {
        severed = true;
    }

    private boolean isHeld() {
        return world.nowNs() < stalledUntilNs
                || readsPaused
                || to.isPaused()
                || world.network().isPortBlocked(server)
                || world.network().isCut(from, to);
    }

    private void pump() {
        if (isHeld()) {
            world.after(world.random().nextLong(World.MILLIS, LONGEST_RETRY_NS), pump);
            return;
        }
        while (!packets.isEmpty() && packets.element().dueNs() <= world.nowNs()) {
            Packet packet = packets.remove();
            undeliveredBytes -= packet.bytes();
            packet.arrival().run();
        }
        pumping = !packets.isEmpty();
        if (pumping) {
            world.after(packets.element().dueNs() - world.nowNs(), pump);
        }
    }
}
