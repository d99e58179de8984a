package io.kestrel.replication.snapshot;

import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Since;
import io.kestrel.replication.digest.Agreement;
import java.util.List;

/**
 * The head of a snapshot file.
 *
 * @param id tells one file from another, even at the same index
 * @param members empty until the log has named any
 * @param confirmed the last state that its writer knew a majority to share
 * @param binding see {@link io.kestrel.replication.log.Membership.Roll}
 * @param packed see {@link SnapshotFile}
 */
public record Snapshot(
        String owner,
        long id,
        long index,
        long term,
        long timeMs,
        List<Member> members,
        @Since(2) Agreement.Confirmed confirmed,
        @Since(4) boolean binding,
        @Since(5) Lineage lineage,
        @Since(7) boolean packed) {
    public static final Snapshot NONE =
            new Snapshot("", 0, 0, 0, 0, List.of(), Agreement.Confirmed.NONE, false, Lineage.NONE);

    public Snapshot(
            String owner,
            long id,
            long index,
            long term,
            long timeMs,
            List<Member> members,
            Agreement.Confirmed confirmed,
            boolean binding,
            Lineage lineage) {
        this(owner, id, index, term, timeMs, members, confirmed, binding, lineage, false);
    }
}
