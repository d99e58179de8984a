package io.kestrel.replication;

import io.kestrel.protocol.Member;
import java.util.List;

/**
 * The head of a snapshot file.
 *
 * @param id tells one file from another, even at the same index
 * @param members empty until the log has named any
 */
record Snapshot(String owner, long id, long index, long term, long timeMs, List<Member> members) {
    static final Snapshot NONE = new Snapshot("", 0, 0, 0, 0, List.of());
}
