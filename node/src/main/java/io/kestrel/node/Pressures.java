package io.kestrel.node;

import io.kestrel.protocol.Pressure;

/** How near this node is to running out of room. */
final class Pressures {
    private final Parts parts;
    private final Routes routes;

    Pressures(Parts parts, Routes routes) {
        this.parts = parts;
        this.routes = routes;
    }

    /** The worst of this node's disk, its log, its streams and the bus behind them. Orders and reports are apart. */
    Pressure overall() {
        long budgetBytes = parts.config().tuning().streamBudgetBytes();
        long reserveBytes = Math.min(budgetBytes / 10, 1L << 30);
        long freeBytes = parts.buffers().freeBytes();
        Pressure worst = freeBytes < reserveBytes || parts.replica().isLogFull()
                ? Pressure.FULL
                : freeBytes < 2 * reserveBytes ? Pressure.CANCEL_ONLY : Pressure.NONE;
        for (Route route : routes.all().values()) {
            String stream = route.buffer.name();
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
}
