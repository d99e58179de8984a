package io.kestrel.replication.raft;

import io.kestrel.platform.Link;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;

/** Reads the metrics of a replica's elections and log. */
final class ReplicaMetrics {
    private ReplicaMetrics() {}

    static void measure(Replica replica, Readings out) {
        long lastIndex = replica.history.log.lastIndex();
        long commitIndex = replica.history.commitIndex();
        long appliedIndex = replica.applier.appliedIndex();
        long snapshotIndex = replica.history.snapshots.valid().index();
        out.readyIf(!replica.isRecovering() && !replica.applier.isFarBehind());
        out.add(Metric.TERM, replica.term());
        out.add(Metric.MEMBERS, replica.members().size());
        out.add(Metric.CAMPAIGNS, replica.roles.campaigns);
        out.add(Metric.ELECTIONS_WON, replica.roles.electionsWon);
        out.add(Metric.LOG_INDEX, "appended", lastIndex);
        out.add(Metric.LOG_INDEX, "synced", replica.history.store.syncedIndex());
        out.add(Metric.LOG_INDEX, "committed", commitIndex);
        out.add(Metric.LOG_INDEX, "applied", appliedIndex);
        out.add(Metric.LOG_INDEX, "snapshot", snapshotIndex);
        out.add(Metric.COMMIT_LAG_ENTRIES, Math.max(0, lastIndex - commitIndex));
        out.add(Metric.APPLY_LAG_ENTRIES, commitIndex - appliedIndex);
        out.add(
                Metric.QUEUE_BYTES,
                "log_unsynced",
                replica.history.log.bytesAfter(replica.history.store.syncedIndex()));
        out.add(Metric.QUEUE_BYTES, "log_unapplied", replica.history.log.bytesAfter(appliedIndex));
        out.add(Metric.QUEUE_BYTES, "log_since_snapshot", replica.history.log.bytesAfter(snapshotIndex));
        out.add(Metric.SYNC_SECONDS, replica.history.store.syncTimes);
        out.add(Metric.SYNC_AGE_SECONDS, replica.history.store.syncAgeNs(replica.platform.nanoTime()));
        out.add(Metric.ALARM, "disk_stuck", replica.candidacy.isDiskStuck(replica.platform.nanoTime()));
        out.add(Metric.ALARM, "log_full", replica.isLogFull());
        out.add(Metric.ALARM, "divergence", replica.agreement.isDisputed());
        out.add(Metric.ALARM, "two_histories", replica.roles.isForked());
        replica.clock.measure(out);
        for (Member member : replica.members()) {
            Link link = replica.peers.link(member.name());
            out.add(Metric.QUEUE_BYTES, "to_peers", link == null ? 0 : link.queuedBytes());
        }
        if (replica.roles.current() instanceof Leader leader) {
            leader.measure(out);
        }
    }
}
