package io.kestrel.ledger;

import io.kestrel.protocol.Block;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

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
                    gap.cause() == Gap.Cause.RESTORE ? "restore" : "lost");
        }
    }

    /** Takes a block's IDs out of the gaps. */
    void fill(Block block) throws SQLException {
        for (Gap gap : all()) {
            if (gap.from().id() < block.last().id()
                    && block.after().id() < gap.to().id()) {
                Sql.update(
                        connection,
                        "DELETE FROM " + table + " WHERE oms_group = ? AND from_id = ?",
                        omsGroup,
                        gap.from().id());
                add(new Gap(gap.from(), block.after(), gap.cause()));
                add(new Gap(block.last(), gap.to(), gap.cause()));
            }
        }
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
                        "restore".equals(row.getString(5)) ? Gap.Cause.RESTORE : Gap.Cause.LOST),
                omsGroup);
    }
}
