package io.kestrel.ledger;

import io.kestrel.protocol.Position;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The ranges of one stream's IDs that a restore has passed over. */
record Gaps(Connection connection, int omsGroup) {
    static final String CREATE = """
            CREATE TABLE IF NOT EXISTS gaps (
                oms_group INTEGER NOT NULL, from_id BIGINT NOT NULL, from_checksum BIGINT NOT NULL,
                to_id BIGINT NOT NULL, to_checksum BIGINT NOT NULL, PRIMARY KEY (oms_group, from_id))""";

    /** There are no rows after {@code from}, through {@code to}. */
    record Gap(Position from, Position to) {}

    void add(Gap gap) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO gaps VALUES (?, ?, ?, ?, ?)")) {
            insert.setInt(1, omsGroup);
            insert.setLong(2, gap.from.id());
            insert.setLong(3, Integer.toUnsignedLong(gap.from.checksum()));
            insert.setLong(4, gap.to.id());
            insert.setLong(5, Integer.toUnsignedLong(gap.to.checksum()));
            insert.executeUpdate();
        }
    }

    List<Gap> through(long lastId) throws SQLException {
        List<Gap> gaps = new ArrayList<>();
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT from_id, from_checksum, to_id, to_checksum FROM gaps WHERE oms_group = ? AND to_id <= ? ORDER BY from_id")) {
            select.setInt(1, omsGroup);
            select.setLong(2, lastId);
            try (ResultSet row = select.executeQuery()) {
                while (row.next()) {
                    gaps.add(new Gap(
                            new Position(row.getLong(1), (int) row.getLong(2)),
                            new Position(row.getLong(3), (int) row.getLong(4))));
                }
            }
        }
        return gaps;
    }
}
