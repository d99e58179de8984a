package io.kestrel.ledger.database;

import io.kestrel.ledger.record.Gap;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Position;
import java.sql.SQLException;
import java.util.List;

/**
 * A ledger's check of its own rows. With no fault, they are exactly the messages up to {@code cursor} that are in no
 * gap, so comparing that with the stream's position at the same ID checks them all.
 *
 * @param fault what is wrong with the rows; empty if nothing is
 */
public record Audit(String stream, Position cursor, long rows, List<Gap> gaps, String fault) {
    public static final Codec<Audit> CODEC = Codec.of(Audit.class);

    /** Whether this ledger has posted every message that the other has. */
    public boolean covers(Audit other) {
        return other.lacks(cursor.id(), Long.MAX_VALUE)
                && gaps.stream()
                        .allMatch(gap -> other.lacks(gap.from().id(), gap.to().id()));
    }

    private boolean lacks(long afterId, long lastId) {
        long id = afterId;
        for (Gap gap : gaps) {
            id = gap.from().id() <= id ? Math.max(id, gap.to().id()) : id;
        }
        return id >= Math.min(lastId, cursor.id());
    }

    /** Neither reads nor counts the rows. */
    public static Audit extent(Tables tables, String stream) throws SQLException {
        return tables.in(stream, posted -> new Audit(stream, posted.cursor(), 0, posted.gaps(), ""));
    }

    public static Audit take(Tables tables, String stream) throws SQLException {
        synchronized (tables.database().counting) {
            return new Auditor(tables, stream, Auditor.RANGE_IDS).take();
        }
    }
}
