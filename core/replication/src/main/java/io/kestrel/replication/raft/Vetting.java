package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Lineage;
import java.util.function.Predicate;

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
    private Lineage keptByAll = Lineage.NONE;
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

    /** Enough nodes have answered. {@code allKeep} says whether every other group has shown that it committed a roll. */
    public void onVetted(Predicate<Lineage> allKeep) {
        Lineage roll = history.membership.lineage();
        keptByAll = allKeep.test(roll) ? roll : keptByAll;
        vettedUntilNs = platform.nanoTime() + FRESH_NS;
        wantedUntilNs = platform.nanoTime();
    }

    /** Whether an election may change the members. Each other group must go on ruling out a roll that is two changes old. */
    boolean allowsChange() {
        Lineage roll = history.membership.lineage();
        return !required || roll.count() == 0 || roll.isSameRoll(keptByAll);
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
