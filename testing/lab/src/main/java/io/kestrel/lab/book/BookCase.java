package io.kestrel.lab.book;

import java.util.function.Consumer;

/** Seeded flows: ordinary trading, and the shapes that an order book tends to be bad at. */
public enum BookCase {
    /** Orders and cancels over 600 skewed instruments and 40,000 accounts. */
    STEADY(flows -> flows.steady(0)),
    /** The same with nine requests in ten on one instrument. */
    HOT(flows -> flows.steady(90)),
    /** One book in which every order has its own price, far from the next. */
    SPARSE(flows -> flows.churn(1L << 40)),
    /** The same with prices from the whole 64-bit range. */
    SCATTERED(flows -> flows.churn(Long.MAX_VALUE)),
    /** One book in which every order has the same price. */
    CROWDED(flows -> flows.churn(1)),
    /** One order takes the whole book. */
    SWEEP(Flows::sweep),
    /** One request cancels the whole book. */
    CANCEL_ALL(Flows::cancelAll),
    /** Mass cancels of single orders, by an account that has all the resting orders on another instrument. */
    CANCEL_ALL_ELSEWHERE(Flows::cancelAllElsewhere),
    /** Fill-or-kill orders for one lot more than the book holds, while it changes. */
    FOK_SHORT(flows -> flows.nearMisses(false)),
    /** Fill-or-kill orders that would fill but for their account's own order, which stands behind all the others. */
    FOK_OWN(flows -> flows.nearMisses(true));

    @SuppressWarnings("ImmutableEnumChecker") // These functions hold no state.
    private final Consumer<Flows> flow;

    BookCase(Consumer<Flows> flow) {
        this.flow = flow;
    }

    public BookTrial trial(int resting, int requests, int blockRequests) {
        Flows flows = new Flows(resting, requests, blockRequests);
        flow.accept(flows);
        return flows.trial;
    }
}
