package io.kestrel.replication;

import io.kestrel.protocol.Member;
import java.util.List;

/**
 * Who a replica is, and its times and sizes.
 *
 * @param members where the members are; once the log names members, it decides who they are
 */
public record Settings(
        String cluster,
        String group,
        String name,
        List<Member> members,
        long electionTimeoutNs,
        int segmentBytes,
        long snapshotEveryBytes) {
    long heartbeatNs() {
        return electionTimeoutNs / 10;
    }

    /** The unit of waits that need not shrink with the election timeout, such as those that outlast TCP's retries. */
    long patienceNs() {
        return Math.max(electionTimeoutNs, 100_000_000);
    }

    /** A sync that takes this long is stuck, not slow. */
    long stuckDiskNs() {
        return Math.max(20 * electionTimeoutNs, 2_000_000_000L);
    }

    /** Stamped on this node's own files. */
    String nodeStamp() {
        return name + " of cluster " + cluster;
    }

    /** Stamped on files that members may copy from each other. */
    public String groupStamp() {
        return group + " of cluster " + cluster;
    }
}
