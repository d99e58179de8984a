package io.kestrel.gateway.session.submit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeSet;

/**
 * Whose backlog goes into the window next. Ordinary turns are equal, and are taken in order.
 *
 * <p>Requests that are past their deadlines, or are shed, are mostly only refused, and at an equal share a busy trader's cancels would wait
 * behind them for ever longer. So they have a line of their own, the oldest first, which has a long turn after each ordinary one. That
 * leaves little to be served while the line lasts, so each run that is shed also earns turns for the traders who are not.
 *
 * <p>A trader that is being shed does not wait for its turn to be shed again, since a round of turns can be long. It keeps its place meanwhile.
 */
final class Turns {
    static final int TURN_BYTES = 256;

    private static final int LATE_TURN_BYTES = 64 * TURN_BYTES;

    /** A run earns this part of its size, which takes about half as long to apply as the run does. */
    private static final int EARNED_PARTS = 8;

    private static final long SWEEP_NS = 10_000_000;

    /** A backlog that waits for its turn. */
    abstract static class Taker {
        /** Among the ordinary turns, until it has had one. Otherwise zero. */
        private long place;

        private long deadlineMs;

        /** Returns how many bytes it has moved. */
        abstract int takeTurn(int mostBytes);

        /** Returns whether it has gone to the late line, to be shed. */
        abstract boolean shedIfOverdue();
    }

    private final ArrayDeque<Taker> light = new ArrayDeque<>();
    private final TreeSet<Taker> heavy = new TreeSet<>(Comparator.comparingLong(taker -> taker.place));
    private final PriorityQueue<Taker> late = new PriorityQueue<>(Comparator.comparingLong(taker -> taker.deadlineMs));
    private long places;
    private long sweptNs;
    private int earnedBytes;
    private boolean lateIsNext;

    int size() {
        return light.size() + heavy.size() + late.size();
    }

    boolean hasOrdinary() {
        return !light.isEmpty() || !heavy.isEmpty();
    }

    void add(Taker taker, boolean isBeingShed) {
        taker.place = isBeingShed && taker.place != 0 ? taker.place : ++places;
        (isBeingShed ? heavy : light).add(taker);
    }

    void addLate(Taker taker, long deadlineMs) {
        taker.deadlineMs = deadlineMs;
        late.add(taker);
    }

    void sweep(long nowNs) {
        if (heavy.isEmpty()) {
            sweptNs = nowNs;
        } else if (nowNs - sweptNs >= SWEEP_NS) {
            sweptNs = nowNs;
            heavy.removeIf(Taker::shedIfOverdue);
        }
    }

    void onShed(int runBytes) {
        earnedBytes = runBytes / EARNED_PARTS;
    }

    /** Only while somebody waits. */
    void giveNext() {
        if (earnedBytes > 0 && !light.isEmpty() && !late.isEmpty()) {
            earnedBytes -= serve(light.remove());
        } else if (!hasOrdinary() || (lateIsNext && !late.isEmpty())) {
            lateIsNext = false;
            late.remove().takeTurn(LATE_TURN_BYTES);
        } else {
            lateIsNext = true;
            boolean isLight = heavy.isEmpty() || (!light.isEmpty() && light.element().place < heavy.first().place);
            serve(isLight ? light.remove() : requireNonNull(heavy.pollFirst()));
        }
    }

    private static int serve(Taker taker) {
        taker.place = 0;
        return taker.takeTurn(TURN_BYTES);
    }
}
