package io.kestrel.replication.raft;

import java.util.function.Predicate;

/** What a replica is doing in its current term. Each role holds only its own data. */
sealed interface Role permits Follower, Candidate, Leader {
    void poll(long nowNs);

    /** Whether the entries that have yet to go to the disk may wait for more. */
    default boolean putsOffSync() {
        return false;
    }

    /** Sends what a commit is waiting for: new entries, or word that they are synced. */
    default void forward(long nowNs) {}

    /** This process has not run for a while. Its peers may have been held up by the same cause, so they get time to speak. */
    default void onStall(long nowNs) {}

    /** The index after which some live follower still needs this node's log. */
    default long neededAfter(long nowNs) {
        return Long.MAX_VALUE;
    }

    /** Whether this holds for any follower that this node keeps its log for. */
    default boolean hasFollower(Predicate<Progress> which, long nowNs) {
        return false;
    }
}
