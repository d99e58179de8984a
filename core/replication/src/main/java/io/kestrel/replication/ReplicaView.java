package io.kestrel.replication;

import io.kestrel.protocol.Member;
import java.util.List;

/** How a replica stands in its group. Asking changes nothing, and waits for nothing. */
public interface ReplicaView {
    String name();

    long term();

    /** The members, at the addresses where this node looks for them. */
    List<Member> members();

    /** Whether this node may take input and publish output. */
    boolean isLeading();

    /** Whether this node has been elected, or hears one that has. */
    boolean hasLeader();

    /** Whether this node hears a leader, and keeps up with it. */
    boolean isFollowing();

    /** A readmitted node votes as soon as it holds the log, and answers once it has applied that too. */
    boolean isRecovering();

    /** Whether this node's state differs from a peer's, and no majority has yet sided with it. */
    boolean isDisputed();

    /** Whether the log is keeping up, so that new input is welcome. */
    boolean hasRoom();

    /** Whether snapshots have fallen so far behind that the log must stop growing. */
    boolean isLogFull();
}
