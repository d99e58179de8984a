package io.kestrel.oms.tables;

import io.kestrel.protocol.Report;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;

/**
 * The orders that came with numbers, from a trader or a broker, but under client order IDs that a shared account could use too. They
 * have no row in {@link RequestIds}. So their IDs raise the account's floor, and an open one is found by reading the account's orders.
 */
public final class NumberedOrders {
    /** From {@link #find}: the order may be among those that it has not read. */
    public static final int TOO_MANY = -1;

    public static final int MOST_READ = 1_000;

    private static final int LAST_REQUEST = 0;
    private static final int LATEST_ID_MS = 1;

    /** One once the orders that earlier rules took have been looked through. */
    private static final int SURVEYED = 2;

    private static final int WORDS = 3;

    private final OmsState state;
    private final LongArray bySlot;
    private final Report named = new Report();

    NumberedOrders(OmsState state) {
        this.state = state;
        bySlot = state.sinceRules8.array(0);
    }

    /** A numbered request has given an order an ID of this date. */
    public void onId(int slot, long request, long idMs, long timeMs) {
        // A numbered trader's clock may be far ahead, but an ID that is dated years ahead must not lock the account
        // out.
        long floorMs = idMs - timeMs <= RequestId.MOST_AGE_MS ? idMs : 0;
        state.shared.raiseFloor(slot, floorMs);
        bySlot.grow((slot + 1) * WORDS);
        bySlot.set(slot * WORDS + LAST_REQUEST, Math.max(request, get(slot, LAST_REQUEST)));
        bySlot.set(slot * WORDS + LATEST_ID_MS, Math.max(floorMs, get(slot, LATEST_ID_MS)));
    }

    /** Notes, once for each account, the open orders that came before these rules. */
    public void survey(int slot, long timeMs) {
        if (get(slot, SURVEYED) != 0) {
            return;
        }
        bySlot.grow((slot + 1) * WORDS);
        bySlot.set(slot * WORDS + SURVEYED, 1);
        OpenOrders orders = state.orders;
        for (int order = orders.firstAfter(slot, 0); order != Pool.NONE; order = orders.next(order)) {
            long request = orders.request(orders.view(order));
            if (!state.requestIds.orders.exists(slot, request)) {
                RequestId.parse(idOf(slot, request)).ifPresent(id -> onId(slot, request, id.timeMs(), timeMs));
            }
        }
    }

    /** Whether such an order may have had the ID, although it is not open. */
    public boolean mayHaveHad(int slot, RequestId id) {
        return id.timeMs() <= get(slot, LATEST_ID_MS);
    }

    /** The open order with the ID, {@link Pool#NONE} or {@link #TOO_MANY}. Of several, one that is not being cancelled comes first. */
    public int find(int slot, RequestId id) {
        OpenOrders orders = state.orders;
        int found = Pool.NONE;
        int read = 0;
        for (int order = orders.firstAfter(slot, 0); order != Pool.NONE; order = orders.next(order)) {
            long request = orders.request(orders.view(order));
            boolean isShared = state.requestIds.orders.exists(slot, request);
            if (isShared && request > get(slot, LAST_REQUEST) && get(slot, SURVEYED) != 0) {
                break;
            }
            if (read++ == MOST_READ) {
                return found == Pool.NONE ? TOO_MANY : found;
            }
            if (!isShared && idOf(slot, request).equalsIgnoreCase(id.toString())) {
                found = order;
                if (!OpenOrders.has(orders.view(order), OpenOrders.CANCELLING)) {
                    break;
                }
            }
        }
        return found;
    }

    private String idOf(int slot, long request) {
        return state.ids.copy(slot, request, named).clientOrderId();
    }

    private long get(int slot, int word) {
        return slot * WORDS < bySlot.length() ? bySlot.get(slot * WORDS + word) : 0;
    }
}
