package io.kestrel.matching.book;

/**
 * How many more orders may be visited before the loop must have its turn. Where work pauses never changes a result. Filling a cache is
 * counted apart, since replicas' caches differ: it adds pauses, but moves none of those at which they compare digests.
 */
public final class Effort {
    private int left;
    private int leftForCaches;

    public void allow(int orders) {
        left = orders;
        leftForCaches = orders;
    }

    /** After a pause. */
    public void renew(int orders) {
        left = left > 0 ? left : orders;
        leftForCaches = orders;
    }

    public void spend(int orders) {
        left -= orders;
    }

    void spendOnCache(int orders) {
        leftForCaches -= orders;
    }

    void pauseForCache() {
        leftForCaches = 0;
    }

    public boolean isSpent() {
        return left <= 0 || leftForCaches <= 0;
    }
}
