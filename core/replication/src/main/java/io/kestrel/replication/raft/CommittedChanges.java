package io.kestrel.replication.raft;

import io.kestrel.protocol.Lineage;
import java.util.List;
import java.util.stream.Stream;

/**
 * The changes of members that this node knows to be committed, by its own log or by another's word. Hosts with disks from
 * before two changes can elect a leader among themselves, in any term, and these are what shows it to be none.
 */
final class CommittedChanges {
    private final History history;

    /** Mostly one. After a fork there are two, of which every log lacks one. */
    private List<Lineage> proofs = List.of();

    private Lineage held = Lineage.NONE;
    private Lineage committed = Lineage.NONE;

    CommittedChanges(History history) {
        this.history = history;
    }

    /** The same list until it changes. */
    List<Lineage> all() {
        return proofs;
    }

    void add(Lineage proof) {
        if (proof.count() > 0 && proofs.stream().noneMatch(known -> known.covers(proof))) {
            proofs = Stream.concat(proofs.stream().filter(known -> !proof.covers(known)), Stream.of(proof))
                    .toList();
        }
    }

    /** Not while a snapshot is being installed, when the commit index says nothing of this log's entries. */
    @SuppressWarnings("ReferenceEquality") // Every turn comes here.
    void readLog() {
        Lineage latest = history.membership.lineageAt(history.commitIndex());
        if (latest != committed || history.membership.lineage() != held) {
            committed = latest;
            held = history.membership.lineage();
            add(committed);
            add(held.settled());
        }
    }

    /** Whether a node of this lineage must not lead in this term. */
    boolean ruleOut(Lineage lineage, long term) {
        for (int i = 0; i < proofs.size(); i++) {
            if (proofs.get(i).outdates(lineage, term)) {
                return true;
            }
        }
        return false;
    }

    boolean ruleOutThisNode() {
        return ruleOut(history.membership.lineage(), history.term());
    }

    /**
     * Whether this node may have been admitted, or had its entries replaced, by a leader that was none, and so have
     * forgotten what it promised. A later leader whom nobody remembers has only added to its log.
     */
    boolean doubtAdmission() {
        long term = history.store.releasedInTerm();
        Lineage own = history.membership.lineage();
        return term > 0
                && ruleOutThisNode()
                && againstThisNode(history.term())
                        .anyMatch(proof -> !proof.continues(own) && !proof.knowsLeaderFrom(term, own));
    }

    /** Whether this node has committed entries that it would lose to any leader of this term. */
    boolean showFork(long term) {
        return ruleOut(history.membership.lineage(), term)
                && againstThisNode(term)
                        .anyMatch(proof ->
                                proof.disowns(committed) || (committed.count() > 0 && !proof.covers(committed)));
    }

    private Stream<Lineage> againstThisNode(long term) {
        return proofs.stream().filter(proof -> proof.outdates(history.membership.lineage(), term));
    }
}
