package io.kestrel.matching.rules;

import io.kestrel.protocol.Band;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;

/**
 * For each book with a band, a price that a market buy which is sent now will not pay. Order management freezes funds by it, since it
 * does not see other groups' trades. See journal/bug-trial-3-a-market-buy-froze-everything.md.
 */
public final class PriceCeilings {
    /** A busy book repeats its ceiling this often, for a group that has just been upgraded, or has lost a notice. */
    static final long REPEAT_MS = 60_000;

    private static final int PRICE = 0;
    private static final int TOLD_MS = 1;

    /** Passes a ceiling on to order management. Zero stands for none. */
    @FunctionalInterface
    public interface Listener {
        void onCeiling(int instrument, long price);
    }

    /** By instrument. None is removed, so they are numbered from 1. */
    private final Table told;

    private final Listener listener;

    PriceCeilings(Memory memory, Listener listener) {
        told = new Table(memory, 2);
        this.listener = listener;
    }

    public boolean isEmpty() {
        return told.size() == 0;
    }

    /** For a group that was not yet known when they were told. */
    public void repeatAll(Listener newcomer) {
        for (int row = 1; row <= told.size(); row++) {
            newcomer.onCeiling((int) told.key1(row), told.get(row, PRICE));
        }
    }

    /** Says nothing while the ceiling has half of its margin left. */
    void onTraded(int instrument, long reference, int bandBps, long timeMs) {
        int row = told.find(instrument, 0);
        if (plusPart(reach(reference, bandBps), 8) > told.get(row, PRICE)
                || Math.abs(timeMs - told.get(row, TOLD_MS)) >= REPEAT_MS) {
            tell(instrument, reference, bandBps, timeMs);
        }
    }

    void tell(int instrument, long reference, int bandBps, long timeMs) {
        long price = plusPart(reach(reference, bandBps), 4);
        int row = told.findOrInsert(instrument, 0);
        told.set(row, PRICE, price);
        told.set(row, TOLD_MS, timeMs);
        listener.onCeiling(instrument, price);
    }

    /** The band's edge, after an order just ahead has traded up to the present one. */
    private static long reach(long reference, int bandBps) {
        return Band.edge(Band.edge(reference, bandBps, true), bandBps, true);
    }

    /** The part is rounded up, so that a price of a few ticks has a margin too. */
    private static long plusPart(long price, int divisor) {
        return price + Math.min(-Math.floorDiv(-price, divisor), Long.MAX_VALUE - price);
    }
}
