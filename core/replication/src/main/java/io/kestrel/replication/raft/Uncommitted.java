package io.kestrel.replication.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** What has been applied before its commit and is not yet delivered, oldest first. See journal/early-apply.md. */
final class Uncommitted {
    /** A stretch or a check that has been applied. */
    sealed interface Step {
        long lastIndex();

        long startNs();
    }

    /** {@code finishedIndex} is as in a {@link Stretch}, and one that is {@code paused} has left its last command unfinished. */
    record Commands(long lastIndex, long startNs, long timeMs, long finishedIndex, boolean paused) implements Step {}

    record Check(long lastIndex, long startNs, long digest) implements Step {}

    private final Deque<Step> steps = new ArrayDeque<>();

    /** Where the early stretches that are being applied end at the latest, or 0. */
    private long plannedIndex;

    private boolean givenUp;

    boolean isEmpty() {
        return steps.isEmpty();
    }

    Step newest() {
        return steps.getLast();
    }

    void plan(long lastIndex) {
        plannedIndex = lastIndex;
    }

    /** None is being applied any more. */
    void endPlans() {
        plannedIndex = 0;
    }

    void add(Step step) {
        steps.addLast(step);
    }

    /** Whether the machine has, or may be about to have, an uncommitted entry after this one. */
    boolean reachesBeyond(long index) {
        return plannedIndex > index || (!steps.isEmpty() && newest().lastIndex() > index);
    }

    boolean isOlderThan(long timeNs) {
        return !steps.isEmpty() && steps.getFirst().startNs() - timeNs < 0;
    }

    /** Whether the oldest is committed. After a cut, the commit index speaks of other entries. */
    boolean hasCommitted(long commitIndex) {
        return !givenUp && !steps.isEmpty() && steps.getFirst().lastIndex() <= commitIndex;
    }

    Step removeOldest() {
        return steps.removeFirst();
    }

    /** None is delivered any more, not even one that is yet to be added. */
    void giveUp() {
        givenUp = true;
    }

    boolean isGivenUp() {
        return givenUp;
    }

    void clear() {
        steps.clear();
        givenUp = false;
    }
}
