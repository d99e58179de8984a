package io.kestrel.oms;

import io.kestrel.protocol.PaddedCopy;

/** Applies one kind of {@link Items} to one {@link OmsState}: the whole, or a thread's fork of it. */
interface Work {
    /** What the items of one deal have in common. Each kind reads only the fields that it needs. */
    final class Deal {
        final PaddedCopy entry = new PaddedCopy();
        long timeMs;
        int matchingGroup;

        /** How many items all threads have together. */
        int size;
    }

    void begin(Deal deal);

    /** Decodes at most {@link Run#MESSAGES} items and fetches their memory. The other methods count them from 0. */
    void prepare(Items items, int first, int count);

    /**
     * Whether a fork can apply the item now, and do just what one thread would at its turn. It must then write only its account's rows, its
     * partition's free lists, and what {@link OmsState#common} postpones. Nor may it depend on what others have yet to write.
     */
    boolean isLocal(int at);

    void apply(int at);
}
