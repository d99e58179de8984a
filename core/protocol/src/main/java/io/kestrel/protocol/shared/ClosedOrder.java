package io.kestrel.protocol.shared;

import io.kestrel.protocol.CancelReason;

/**
 * How a shared account's order has ended. Amounts mean what they do in a {@link io.kestrel.protocol.Report}.
 *
 * @param unfilled the lots that were cancelled last. It is zero if the order ended with a fill
 * @param reason says something only if there were such lots
 * @param byCashAlone whether it is a market buy that named no quantity
 * @param timeMs matching's
 */
public record ClosedOrder(
        int instrument,
        boolean buy,
        long price,
        long filled,
        long improvement,
        long unfilled,
        CancelReason reason,
        boolean byCashAlone,
        long timeMs) {

    /** The lots that an order by cash alone has left only stand for its cash. */
    public boolean isFilled() {
        return unfilled == 0 || (byCashAlone && filled > 0 && reason == CancelReason.CASH_SPENT);
    }
}
