package io.kestrel.matching;

/** How many more orders may be visited before the loop must have its turn. Where work pauses never changes a result. */
final class Effort {
    private int left;

    void allow(int orders) {
        left = orders;
    }

    void spend(int orders) {
        left -= orders;
    }

    boolean isSpent() {
        return left <= 0;
    }
}
