package io.kestrel.ledger.database;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * One stream's checksum at every {@link #SPAN}th ID. The rows between two marks can be checked alone, so damage is
 * found where it is, and is never handed to another ledger.
 */
record Marks(Connection connection, String table, int omsGroup) {
    static final int SPAN = 4096;

    /** The first ID after this one that has a mark. */
    static long next(long id) {
        return id - id % SPAN + SPAN;
    }

    /** Stores those that fall in a block. */
    void addFrom(Block block) throws SQLException {
        for (Block rest = block; next(rest.after().id()) <= block.last().id(); ) {
            rest = Blocks.slice(rest, next(rest.after().id()), block.last().id());
            add(rest.after());
        }
    }

    void add(Position mark) throws SQLException {
        Sql.update(
                connection,
                "INSERT INTO " + table + " VALUES (?, ?, ?)"
                        + " ON CONFLICT (oms_group, id) DO UPDATE SET checksum = excluded.checksum",
                omsGroup,
                mark.id(),
                Sql.checksum(mark));
    }

    Optional<Position> atOrBefore(long id) throws SQLException {
        return first("id <= ? ORDER BY id DESC", id);
    }

    Optional<Position> after(long id) throws SQLException {
        return first("id > ? ORDER BY id", id);
    }

    private Optional<Position> first(String condition, long id) throws SQLException {
        String query = "SELECT id, checksum FROM " + table + " WHERE oms_group = ? AND " + condition + " LIMIT 1";
        return Sql.list(connection, query, row -> Sql.position(row, 1), omsGroup, id).stream()
                .findFirst();
    }
}
