package io.kestrel.ledger.database;

import io.kestrel.ledger.record.ExcusedHoles;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/**
 * One stream's stored gaps. A restore by 0.6.0 or earlier wrote no cutoff, and the {@link Gap.Cause#isRestore cause} of its gap stands
 * in for one. That holds only for the ID at which that gap starts, so no other gap gets such a cause.
 */
record Gaps(Connection connection, String table, int omsGroup) {
    /** A gap of which nothing else is known. */
    static Gap between(Position from, Position to) {
        return new Gap(from, to, Generations.isStart(to.id()) ? Gap.Cause.JUMP : Gap.Cause.LOST);
    }

    /** One that overlaps a known gap. */
    static Gap between(Position from, Position to, Gap known) {
        return known.cause().isRestore() && known.from().id() == from.id()
                ? new Gap(from, to, known.cause())
                : between(from, to);
    }

    void add(Gap gap) throws SQLException {
        if (gap.from().id() < gap.to().id()) {
            Sql.update(
                    connection,
                    "INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?, ?)",
                    omsGroup,
                    gap.from().id(),
                    Sql.checksum(gap.from()),
                    gap.to().id(),
                    Sql.checksum(gap.to()),
                    gap.cause().name().toLowerCase(Locale.ROOT));
        }
    }

    /** Another copy's gap, with its cause only if this copy has the same {@link ExcusedHoles} before it. */
    Gap asItHoldsHere(Piece.Missing theirs) throws SQLException {
        List<Gap> holes = all().stream().filter(Gap::isExcusedHole).toList();
        return ExcusedHoles.areAmong(theirs.holes(), holes)
                ? theirs.gap()
                : theirs.gap().withoutCause();
    }

    /** Takes the IDs after one position, through another, out of the gaps. */
    void remove(Position from, Position to) throws SQLException {
        for (Gap gap : overlapping(from, to)) {
            if (gap.isExcusedHole()) {
                forgetCauseOfJumpAfter(gap);
            }
            Sql.update(
                    connection,
                    "DELETE FROM " + table + " WHERE oms_group = ? AND from_id = ?",
                    omsGroup,
                    gap.from().id());
            add(between(gap.from(), from, gap));
            add(between(to, gap.to()));
        }
    }

    /** It is taken over again from a copy that had the hole's rows at the restore. */
    private void forgetCauseOfJumpAfter(Gap hole) throws SQLException {
        for (Gap jump : all()) {
            if (jump.isOldJump() && ExcusedHoles.precedes(hole, jump)) {
                remove(jump.from(), jump.to());
                add(jump.withoutCause());
            }
        }
    }

    /** Takes over another copy's gap that stands in for a cutoff, if one here starts at the same ID. Returns whether it did. */
    boolean adoptCause(Piece.Missing answer) throws SQLException {
        Gap theirs = asItHoldsHere(answer);
        for (Gap gap : overlapping(theirs.from(), theirs.to())) {
            if (gap.from().id() == theirs.from().id()
                    && theirs.cause().isRestore()
                    && !gap.cause().isRestore()) {
                Position to = gap.to().id() > theirs.to().id() ? theirs.to() : gap.to();
                remove(gap.from(), to);
                add(between(gap.from(), to, theirs));
                return true;
            }
        }
        return false;
    }

    private List<Gap> overlapping(Position from, Position to) throws SQLException {
        return all().stream()
                .filter(gap -> gap.from().id() < to.id() && from.id() < gap.to().id())
                .toList();
    }

    /** In the order of their IDs. */
    List<Gap> all() throws SQLException {
        return Sql.list(
                connection,
                "SELECT from_id, from_checksum, to_id, to_checksum, cause FROM " + table
                        + " WHERE oms_group = ? ORDER BY from_id",
                row -> new Gap(
                        Sql.position(row, 1),
                        Sql.position(row, 3),
                        switch (String.valueOf(row.getString(5))) {
                            case "restore" -> Gap.Cause.RESTORE;
                            case "unproved" -> Gap.Cause.UNPROVED;
                            case "jump" -> Gap.Cause.JUMP;
                            default -> Gap.Cause.LOST;
                        }),
                omsGroup);
    }
}
