package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Lineage;

/**
 * Holds up an election by all members until the rest of the venue has said which members it knows. Hosts whose disks and
 * files have gone back together cannot tell that from a power cut by anything that they hold themselves.
 */
public final class Vetting {
    /** For so long a wish to be elected, or an answer, holds. */
    private static final long FRESH_NS = 5_000_000_000L;

    private final Platform platform;
    private final History history;
    private boolean required;
    private boolean waived;
    private boolean hostLost;
    private long wantedUntilNs;
    private long vettedUntilNs;

    Vetting(Platform platform, History history) {
        this.platform = platform;
        this.history = history;
        this.wantedUntilNs = platform.nanoTime();
        this.vettedUntilNs = wantedUntilNs;
    }

    /** For a group whose members other groups remember. Somebody must then ask them whenever that {@link #isWanted}. */
    public void setRequired(boolean nowRequired) {
        required = nowRequired;
    }

    /** Whether an operator has said that the election is to go ahead unanswered. */
    public boolean isWaived() {
        return waived;
    }

    void waive() {
        waived = true;
    }

    /** Whether an operator has named a replacement. The other groups may then lack a member for good too. */
    public boolean isHostLost() {
        return hostLost;
    }

    void onHostLost() {
        hostLost = true;
    }

    public boolean isWanted(long nowNs) {
        return nowNs - wantedUntilNs < 0 && nowNs - vettedUntilNs >= 0;
    }

    /** Another group knows this roll to be committed. */
    public void onProof(Lineage proof) {
        history.proofs.add(proof);
    }

    /** Enough nodes have answered. */
    public void onVetted() {
        vettedUntilNs = platform.nanoTime() + FRESH_NS;
        wantedUntilNs = platform.nanoTime();
    }

    /** Whether this node, whom all members would elect, may win. A group that has had no leader has had no other members. */
    boolean allowsElection() {
        long nowNs = platform.nanoTime();
        if (!required || history.membership.lineage().reigns().isEmpty() || nowNs - vettedUntilNs < 0) {
            return true;
        }
        wantedUntilNs = nowNs + FRESH_NS;
        return false;
    }
}
