package io.kestrel.node;

import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Pressure;

/** How near this node is to running out of room. */
final class Pressures {
    private final Parts parts;
    private final Routes routes;

    Pressures(Parts parts, Routes routes) {
        this.parts = parts;
        this.routes = routes;
    }

    /** From the room that is left on this node's disk. */
    Pressure ofOwnDisk() {
        long reserveBytes = reserveBytes();
        long freeBytes = parts.buffers().freeBytes();
        return freeBytes < reserveBytes
                ? Pressure.FULL
                : freeBytes < 2 * reserveBytes ? Pressure.CANCEL_ONLY : Pressure.NONE;
    }

    /** For the node's status. Empty while the disk has room. */
    String diskTrouble() {
        return ofOwnDisk() == Pressure.NONE
                ? ""
                : "room on its disk, which has " + (parts.buffers().freeBytes() >> 20) + " MiB free and needs "
                        + ((2 * reserveBytes()) >> 20);
    }

    /** The worst of the group's disks and logs, its streams and the bus behind them. Orders and reports are apart. */
    Pressure overall() {
        long budgetBytes = parts.config().tuning().streamBudgetBytes();
        Pressure worst = parts.replica().handovers().groupDiskPressure();
        for (Route route : routes.all().values()) {
            String stream = route.buffer.name();
            if (parts.kind().equals("bus") && BusCall.isGuestStream(stream)) {
                continue; // A guest has a share of its own, and must not be able to stop trading.
            }
            if (parts.kind().equals("bus") || stream.startsWith("receipts-")) {
                worst = worst.worse(route.pressure(budgetBytes));
            } else if (!stream.startsWith("orders-") && !stream.startsWith("reports-") && !stream.startsWith("book-")) {
                worst = worst.worse(route.pressure(budgetBytes)).worse(route.receiverPressure());
            }
        }
        return worst;
    }

    /** The worse of one stream's own pressure and its receiver's. */
    Pressure of(String stream) {
        Route route = routes.all().get(stream);
        return route == null
                ? Pressure.NONE
                : route.pressure(parts.config().tuning().streamBudgetBytes()).worse(route.receiverPressure());
    }

    /** With less than this free, a disk takes only what drains the venue. */
    long reserveBytes() {
        return Math.min(parts.config().tuning().streamBudgetBytes() / 10, 1L << 30);
    }
}
