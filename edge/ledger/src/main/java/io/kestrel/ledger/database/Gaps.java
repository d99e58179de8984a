package io.kestrel.ledger.database;

import io.kestrel.ledger.record.Gap;
import io.kestrel.protocol.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/** One stream's stored gaps. */
record Gaps(Connection connection, String table, int omsGroup) {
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
                    gap.cause().isRestore() ? gap.cause().name().toLowerCase(Locale.ROOT) : "lost");
        }
    }

    /** Takes the IDs after one position, through another, out of the gaps. */
    void remove(Position from, Position to) throws SQLException {
        for (Gap gap : overlapping(from, to)) {
            Sql.update(
                    connection,
                    "DELETE FROM " + table + " WHERE oms_group = ? AND from_id = ?",
                    omsGroup,
                    gap.from().id());
            add(new Gap(gap.from(), from, gap.cause()));
            add(new Gap(to, gap.to(), gap.cause()));
        }
    }

    /**
     * A ledger that was away takes all that it lacks for lost. This files the part that a restore is known to have passed
     * over as that, and returns whether there was any.
     */
    boolean excuse(Gap known) throws SQLException {
        boolean any = false;
        for (Gap gap : known.cause().isRestore() ? overlapping(known.from(), known.to()) : List.<Gap>of()) {
            if (gap.cause() == Gap.Cause.LOST) {
                Position from = gap.from().id() < known.from().id() ? known.from() : gap.from();
                Position to = gap.to().id() > known.to().id() ? known.to() : gap.to();
                remove(from, to);
                add(new Gap(from, to, known.cause()));
                any = true;
            }
        }
        return any;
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
                            default -> Gap.Cause.LOST;
                        }),
                omsGroup);
    }
}
