package io.kestrel.feed;

/**
 * How long the updates in a loop's recent writes had waited for it. It is a mean over the writes, so that one subscriber who wants more
 * than its turns can carry does not speak for the crowd.
 */
final class Delays {
    private static final long WINDOW_NS = 50_000_000;

    private long startNs;
    private long totalNs;
    private long count;
    private long meanNs;

    Delays(long nowNs) {
        startNs = nowNs;
    }

    void add(long delayNs) {
        totalNs += delayNs;
        count++;
    }

    /** Of the last whole window. Call it at each turn. */
    long meanNs(long nowNs) {
        if (nowNs - startNs >= WINDOW_NS) {
            meanNs = count == 0 ? 0 : totalNs / count;
            startNs = nowNs;
            totalNs = 0;
            count = 0;
        }
        return meanNs;
    }
}
