package io.kestrel.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The identity of a group's roll of members: the changes and the leaders that led to it. Once a roll is committed, every
 * later leader of its era must hold its changes. Its lineage is then a <em>proof</em> against any that does not.
 *
 * @param origin tells a group from one that was formatted in its place; 0 if a restore or an earlier release founded it
 * @param count how often the members have changed under rules 5 or later
 * @param changes the latest of those changes, oldest first
 * @param reigns the latest leaderships, oldest first
 */
public record Lineage(long origin, long count, List<Mark> changes, List<Mark> reigns) {
    public static final Lineage NONE = foundedBy(0);

    /** A node of an earlier release drops a lineage from its snapshots and its rolls, so no change counts before. */
    public static final int SINCE_RULES = 5;

    /** A member that is away for more elections than this, and a change of members, may be doubted. */
    public static final int REIGNS_KEPT = 1_024;

    private static final int MARKS_KEPT = 32;

    /** Names one entry, and so all before it. A term and an index would not, since an old roll can elect in any term. */
    public record Mark(long term, long id) {}

    public Lineage {
        if (count < changes.size() || changes.isEmpty() != (count == 0)) {
            throw new IllegalArgumentException("a lineage of " + count + " changes names " + changes.size());
        }
    }

    public static Lineage foundedBy(long origin) {
        return new Lineage(origin, 0, List.of(), List.of());
    }

    public Lineage withReign(Mark reign) {
        return new Lineage(origin, count, changes, append(reigns, reign, REIGNS_KEPT));
    }

    /** A change that an election makes has the mark of its reign. */
    public Lineage withChange(Mark change) {
        return new Lineage(origin, count + 1, append(changes, change, MARKS_KEPT), reigns);
    }

    /** What this proves even if it is not committed, since a sitting leader makes a change only once the last one is. */
    public Lineage settled() {
        if (count < 2 || reigns.contains(last(changes))) {
            return NONE;
        }
        return new Lineage(
                origin,
                count - 1,
                changes.subList(0, changes.size() - 1),
                reigns.stream()
                        .filter(reign -> reign.term <= last(changes).term)
                        .toList());
    }

    /** Whether this proof rules out a leader of that lineage and term. A forced admission may give up any change. */
    public boolean outdates(Lineage held, long term) {
        return origin == held.origin && Eras.of(term) <= era() && !held.holds(this);
    }

    /** Whether this proof makes another needless. */
    public boolean covers(Lineage proof) {
        return origin == proof.origin && (era() == proof.era() ? holds(proof) : era() > proof.era());
    }

    /** Whether a lineage that lacks some of these changes merely lags: its last leader, if it has had one, is among these. */
    public boolean continues(Lineage earlier) {
        return earlier.reigns.isEmpty() || reigns.contains(last(earlier.reigns));
    }

    /** Whether any of that lineage's leaders from a term on is among these. */
    public boolean knowsLeaderFrom(long term, Lineage earlier) {
        return earlier.reigns.stream().anyMatch(reign -> reign.term >= term && reigns.contains(reign));
    }

    /** Enough for another group, which keeps it in its state and judges no lagging member by it. */
    public Lineage brief() {
        return new Lineage(
                origin, count, changes, reigns.subList(Math.max(0, reigns.size() - MARKS_KEPT), reigns.size()));
    }

    /** Whether it surely does not: that leader is of this era, and too recent to have been forgotten here. */
    public boolean disowns(Lineage earlier) {
        return !continues(earlier)
                && era() == earlier.era()
                && !reigns.isEmpty()
                && last(earlier.reigns).term >= reigns.get(0).term;
    }

    public boolean isSameRoll(Lineage other) {
        return origin == other.origin && count == other.count && holds(other);
    }

    /** A change that is too far back to be named here counts as held. */
    private boolean holds(Lineage proof) {
        long place = changes.size() - 1 - (count - proof.count);
        return count >= proof.count && (place < 0 || changes.get((int) place).equals(last(proof.changes)));
    }

    private long era() {
        return reigns.isEmpty() ? 0 : Eras.of(last(reigns).term);
    }

    private static Mark last(List<Mark> marks) {
        return marks.get(marks.size() - 1);
    }

    private static List<Mark> append(List<Mark> marks, Mark next, int kept) {
        return Stream.concat(marks.stream().skip(marks.size() < kept ? 0 : 1), Stream.of(next))
                .toList();
    }
}
