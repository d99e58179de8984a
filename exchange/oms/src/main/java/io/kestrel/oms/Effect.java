package io.kestrel.oms;

/** A write to something that all partitions have in common. It returns nothing, so it can be {@link Postponed}. */
@FunctionalInterface
interface Effect {
    void apply(int first, int second, long third);
}
