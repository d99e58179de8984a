package io.kestrel.platform;

import java.util.ArrayDeque;

/**
 * How much of the processor time that a loop wants it gets. Unlike its load, that does not depend on its role, so it says whether
 * another process would do the same work sooner.
 */
public final class ProcessorShare {
    private static final long WINDOW_NS = 250_000_000;

    /** A shorter shortage, such as a burst of compiling, is over before anyone could take over. */
    private static final int WINDOWS = 3;

    /** On a host that is crowded for all alike, members' shares differ by up to half. See journal/slow-nodes.md. */
    private static final int TIMES_BETTER = 3;

    private record Window(long lengthNs, long runNs, long waitNs) {
        boolean isStarved() {
            return 5 * waitNs >= 2 * lengthNs && TIMES_BETTER * percentOf(runNs, waitNs) <= 100;
        }
    }

    private final Platform platform;
    private final ArrayDeque<Window> windows = new ArrayDeque<>();
    private ThreadTimes times = ThreadTimes.UNKNOWN;
    private long readNs;
    private int percent;
    private boolean starved;

    public ProcessorShare(Platform platform) {
        this.platform = platform;
        this.readNs = platform.nanoTime();
    }

    /** Whether a process with that {@link #percent} does much better than this one has done at its best of late. */
    public boolean isOutdoneBy(int otherPercent) {
        return windows.stream()
                .allMatch(window -> TIMES_BETTER * percentOf(window.runNs, window.waitNs) <= otherPercent);
    }

    /** Returns whether it has taken a new reading. */
    public boolean poll(long nowNs) {
        if (nowNs - readNs < WINDOW_NS) {
            return false;
        }
        ThreadTimes later = platform.loopTimes();
        if (!times.equals(ThreadTimes.UNKNOWN) && !later.equals(ThreadTimes.UNKNOWN)) {
            windows.add(new Window(nowNs - readNs, later.runNs() - times.runNs(), later.waitNs() - times.waitNs()));
        }
        if (windows.size() > WINDOWS) {
            windows.remove();
        }
        times = later;
        readNs = nowNs;
        percent = percentOf(
                windows.stream().mapToLong(Window::runNs).sum(),
                windows.stream().mapToLong(Window::waitNs).sum());
        starved = windows.size() == WINDOWS && windows.stream().allMatch(Window::isStarved);
        return true;
    }

    /** Of late, from 1 to 100. Zero if it is not known. */
    public int percent() {
        return percent;
    }

    /** Whether the loop keeps spending much of its time waiting for a processor, and gets a third of one at most. */
    public boolean isStarved() {
        return starved;
    }

    public String describe() {
        return "it gets " + percent + "% of the processor time that it wants";
    }

    private static int percentOf(long runNs, long waitNs) {
        return runNs + waitNs <= 0 ? 0 : (int) Math.max(1, 100 * runNs / (runNs + waitNs));
    }
}
