package io.kestrel.replication;

import io.kestrel.protocol.Member;
import io.kestrel.replication.snapshot.SnapshotFile;
import java.util.List;
import java.util.Map;

/**
 * Who a replica is, and its times and sizes.
 *
 * @param members where the members are; once the log names members, it decides who they are
 * @param zoneRanks by node, how much its zone is preferred for leaders, from 1 for the best; empty if there are no zones
 */
public record ReplicaSettings(
        String cluster,
        String group,
        String name,
        List<Member> members,
        long electionTimeoutNs,
        int segmentBytes,
        long snapshotEveryBytes,
        Map<String, Integer> zoneRanks) {
    /** Zero if it is not known. */
    public int zoneRankOf(String member) {
        return zoneRanks.getOrDefault(member, 0);
    }

    public long heartbeatNs() {
        return electionTimeoutNs / 10;
    }

    /** The unit of waits that need not shrink with the election timeout, such as those that outlast TCP's retries. */
    public long patienceNs() {
        return Math.max(electionTimeoutNs, 100_000_000);
    }

    /** A sync that takes this long is stuck, not slow. */
    public long stuckDiskNs() {
        return Math.max(20 * electionTimeoutNs, 2_000_000_000L);
    }

    /** So much of the log's end stays in the process's own memory. */
    public long residentLogBytes() {
        return 4 * snapshotEveryBytes;
    }

    /** A snapshot is copied and sent in pieces of this size. Small settings make them small too, so that tests have many. */
    public int pieceBytes() {
        return (int) Math.max(8 << 10, Math.min(SnapshotFile.CHUNK_BYTES, snapshotEveryBytes));
    }

    /** Stamped on this node's own files. */
    public String nodeStamp() {
        return name + " of cluster " + cluster;
    }

    /** Stamped on files that members may copy from each other. */
    public String groupStamp() {
        return group + " of cluster " + cluster;
    }
}
