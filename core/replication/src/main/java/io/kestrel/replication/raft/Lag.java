package io.kestrel.replication.raft;

import io.kestrel.replication.log.Log;
import io.kestrel.replication.log.LogEntry;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What a replica has yet to apply, as far as it can tell. */
public record Lag(Replica replica) {
    /** All that the group had committed at a time, by this node's clock, is at or before the index. */
    public record Horizon(long index, long asOfNs) {}

    /** The latest that this node's leader has proved. Null if it has none, or that leader has yet to commit anything. */
    public @Nullable Horizon horizon() {
        return replica.roles.current() instanceof Follower follower
                ? follower.horizon()
                : replica.roles.current() instanceof Leader leader ? leader.horizon() : null;
    }

    /** How often this process has voted with no majority that could prove its disks, so that the group may have lost its tail. */
    public long electionsByAll() {
        return replica.roles.electionsByAll();
    }

    /** Whether its disk is known to lack something that it once had, which it has yet to get back. */
    public boolean hasLostData() {
        return replica.history.store.lostData();
    }

    /** A new leader may not know all that is committed, so this also needs an entry of its own term. */
    public boolean hasApplied(long index) {
        long appliedIndex = replica.applier.appliedIndex();
        return !replica.installer.isBusy()
                && appliedIndex >= index
                && replica.history.log.has(appliedIndex, replica.term());
    }

    /** Visits the commands that are in the log and not yet applied, committed or not. */
    public void forEachUnapplied(Consumer<DirectBuffer> commands) {
        Log log = replica.history.log;
        for (long index = Math.max(replica.applier.appliedIndex(), log.baseIndex()) + 1;
                index <= log.lastIndex();
                index++) {
            LogEntry entry = log.entry(index);
            if (entry.type() == LogEntry.COMMAND) {
                commands.accept(entry.payload());
            }
        }
    }
}
