package io.kestrel.platform;

import java.util.ArrayDeque;
import java.util.Collections;

/**
 * How much of the processor time that a loop wants it gets. Unlike its load, that does not depend on its role, so it says whether
 * another process would do the same work sooner. What a virtual machine's host withholds counts too.
 */
public final class ProcessorShare {
    private static final long WINDOW_NS = 250_000_000;

    /** A shorter shortage, such as a burst of compiling, is over before anyone could take over. */
    private static final int WINDOWS = 3;

    /** On a host that is crowded for all alike, members' shares differ by up to half. See journal/slow-nodes.md. */
    private static final int TIMES_BETTER = 3;

    /** A host often withholds much for a second, and then no more. */
    private static final int HOST_WINDOWS = 6;

    /** Order management's leader then carried under half as much. See journal/scale-out.md. */
    private static final int MOST_POOR_HOST_PERCENT = 65;

    private static final int BETTER_HOST_BY_PERCENT = 20;

    private record Window(long lengthNs, long runNs, long waitNs) {
        boolean isStarved() {
            return 5 * waitNs >= 2 * lengthNs && TIMES_BETTER * percentOf(runNs, waitNs) <= 100;
        }
    }

    private final Platform platform;
    private final ArrayDeque<Window> windows = new ArrayDeque<>();

    /** How much of its time the machine was given in each of the latest windows. */
    private final ArrayDeque<Integer> hostPercents = new ArrayDeque<>();

    private HostTimes hostTimes = HostTimes.UNKNOWN;
    private int hostPercent = 100;
    private boolean poorHost;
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
                .allMatch(window -> TIMES_BETTER * onThisHost(percentOf(window.runNs, window.waitNs)) <= otherPercent);
    }

    /** No {@link #percent} is above its own host's, so a process on the same machine never seems to have a better host. */
    public boolean hasPoorerHostThan(int otherPercent) {
        return poorHost && otherPercent >= Collections.max(hostPercents) + BETTER_HOST_BY_PERCENT;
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
        readHost();
        percent = onThisHost(percentOf(
                windows.stream().mapToLong(Window::runNs).sum(),
                windows.stream().mapToLong(Window::waitNs).sum()));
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

    /** Whether the machine's host keeps withholding over a third of its time. */
    public boolean hasPoorHost() {
        return poorHost;
    }

    public String describe() {
        return "it gets " + percent + "% of the processor time that it wants"
                + (poorHost ? ", and its host withholds " + (100 - hostPercent) + "%" : "");
    }

    private void readHost() {
        HostTimes later = platform.hostTimes();
        if (!hostTimes.equals(HostTimes.UNKNOWN) && later.given() > hostTimes.given()) {
            hostPercents.addFirst(
                    percentOf(later.given() - hostTimes.given(), Math.max(0, later.withheld() - hostTimes.withheld())));
        }
        if (hostPercents.size() > HOST_WINDOWS) {
            hostPercents.removeLast();
        }
        hostTimes = later;
        hostPercent = (int) hostPercents.stream()
                .limit(WINDOWS)
                .mapToInt(given -> given)
                .average()
                .orElse(100);
        poorHost = hostPercents.size() == HOST_WINDOWS && Collections.max(hostPercents) <= MOST_POOR_HOST_PERCENT;
    }

    private int onThisHost(int loopPercent) {
        return loopPercent == 0 ? 0 : Math.max(1, loopPercent * hostPercent / 100);
    }

    private static int percentOf(long runNs, long waitNs) {
        return runNs + waitNs <= 0 ? 0 : (int) Math.max(1, 100 * runNs / (runNs + waitNs));
    }
}
