package io.kestrel.node.routes;

import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.Handovers;
import io.kestrel.stream.buffer.Buffers;
import java.util.ArrayList;
import java.util.List;

/** How near this node is to running out of room. */
public final class Pressures {
    public final long budgetBytes;

    private final Buffers buffers;
    private final Handovers handovers;
    private final Routes routes;

    public Pressures(long budgetBytes, Buffers buffers, Handovers handovers, Routes routes) {
        this.budgetBytes = budgetBytes;
        this.buffers = buffers;
        this.handovers = handovers;
        this.routes = routes;
    }

    /** From the room that is left on this node's disk. */
    public Pressure ofOwnDisk() {
        long reserveBytes = reserveBytes();
        long freeBytes = buffers.freeBytes();
        return freeBytes < reserveBytes
                ? Pressure.FULL
                : freeBytes < 2 * reserveBytes ? Pressure.CANCEL_ONLY : Pressure.NONE;
    }

    /** What can be written before the disk causes any pressure. */
    public long spareDiskBytes() {
        return buffers.freeBytes() - 2 * reserveBytes();
    }

    /** For the node's status. Empty while the disk has room. */
    public String diskTrouble() {
        return ofOwnDisk() == Pressure.NONE
                ? ""
                : "room on its disk, which has " + (buffers.freeBytes() >> 20) + " MiB free and needs "
                        + ((2 * reserveBytes()) >> 20);
    }

    public boolean isAnyDiskShort() {
        return handovers.isAnyDiskShort();
    }

    public Pressure ofGroupsDisks() {
        return handovers.groupDiskPressure();
    }

    /** The worst of the group's disks and logs, its streams and the bus behind them. Orders and reports are apart. */
    public Pressure overall() {
        return own().worse(ofReceivers());
    }

    /** The part of {@link #overall} that any leader of this group sees for itself. */
    public Pressure own() {
        Pressure worst = ofGroupsDisks();
        for (Route route : routes.all()) {
            if (route.closesVenue()) {
                worst = worst.worse(route.pressure(budgetBytes));
            }
        }
        return worst;
    }

    /** The part that it must be told. */
    public Pressure ofReceivers() {
        Pressure worst = Pressure.NONE;
        for (Route route : routes.all()) {
            if (route.closesVenue() && !isOfReceipts(route)) {
                worst = worst.worse(route.receiverPressure());
            }
        }
        return worst;
    }

    public Pressure ownOf(String stream) {
        return routes.find(stream).map(route -> route.pressure(budgetBytes)).orElse(Pressure.NONE);
    }

    public Pressure ofReceiver(String stream) {
        return routes.find(stream).map(Route::receiverPressure).orElse(Pressure.NONE);
    }

    /**
     * At matching, the order-management groups that are short of room, and have said so since then. They are no part of {@link #overall}, which would only tell a
     * group its own pressure late.
     */
    public List<Integer> sendersShortOfRoom(long sinceNs) {
        List<Integer> groups = new ArrayList<>();
        for (Route route : routes.all()) {
            if (isOfReceipts(route) && route.hasHeardOfPressureSince(sinceNs)) {
                groups.add(Streams.destination(route.buffer.name()));
            }
        }
        return groups;
    }

    private static boolean isOfReceipts(Route route) {
        return route.buffer.name().startsWith("receipts-");
    }

    /** Whether every receiver that {@link #overall} depends on has been heard. Until then it may be higher. */
    public boolean isOverallKnown() {
        return routes.all().stream().allMatch(route -> !route.closesVenue() || route.knowsReceiverPressure());
    }

    /** The same for {@link #ofReceiver}. */
    public boolean isKnown(String stream) {
        return routes.find(stream).map(Route::knowsReceiverPressure).orElse(true);
    }

    /** The worse of one stream's own pressure and its receiver's. */
    public Pressure of(Route route) {
        return route.pressure(budgetBytes).worse(route.receiverPressure());
    }

    /** With less than this free, a disk takes only what drains the venue. */
    public long reserveBytes() {
        return Math.min(budgetBytes / 10, 1L << 30);
    }
}
