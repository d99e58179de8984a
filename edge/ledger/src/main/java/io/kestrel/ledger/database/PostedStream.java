package io.kestrel.ledger.database;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.ExcusedHoles;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One stream in the database: its rows, cursor, marks and gaps. {@link Tables} commits what these methods do. */
public final class PostedStream {
    private static final int FORMAT = 2;
    private static final int FORMAT_WITHOUT_MARKS = 1;
    private static final long NOT_READ = -1;

    private final Connection connection;
    private final Database database;
    private final String cluster;
    private final String stream;
    private final int omsGroup;
    private final String table;
    private final String cursors;
    private final Rows rows;
    private final Marks marks;
    private final Gaps gaps;

    /** Rows beyond the cursor, up to here, have outlived a cursor that was deleted or set back. */
    private long lastStrayId = NOT_READ;

    private PostedStream(Connection connection, Database database, String cluster, String stream) throws SQLException {
        this.cluster = cluster;
        this.connection = connection;
        this.database = database;
        this.stream = stream;
        omsGroup = Streams.source(stream);
        table = Streams.kind(stream);
        if (!Ledgers.isRecorded(stream)) {
            throw new IllegalArgumentException("ledgers do not post " + stream);
        }
        boolean trades = table.equals("trades");
        String prefix = trades ? "" : "change_";
        cursors = prefix + "cursors";
        rows = trades ? new TradeRows(connection, database, omsGroup) : new ChangeRows(connection, omsGroup);
        marks = new Marks(connection, prefix + "marks", omsGroup);
        gaps = new Gaps(connection, prefix + "gaps", omsGroup);
    }

    /** Refuses another cluster's database, starts a new stream's cursor, and migrates a stream of 0.1.0. */
    static PostedStream open(Connection connection, Database database, String cluster, String stream)
            throws SQLException {
        var posted = new PostedStream(connection, database, cluster, stream);
        posted.requireOwner(cluster);
        List<Integer> format = Sql.list(
                connection,
                "SELECT format FROM " + posted.cursors + " WHERE oms_group = ?",
                row -> row.getInt(1),
                posted.omsGroup);
        database.beforeWriting(connection);
        if (format.isEmpty()) {
            Sql.update(
                    connection,
                    "INSERT INTO " + posted.cursors + " VALUES (?, 0, 0, ?, ?) ON CONFLICT DO NOTHING",
                    posted.omsGroup,
                    cluster,
                    FORMAT);
        } else if (format.get(0) == FORMAT_WITHOUT_MARKS) {
            posted.addMarks();
        }
        return posted;
    }

    /** Where the posted messages end. */
    Position cursor() throws SQLException {
        String query = "SELECT id, checksum FROM " + cursors + " WHERE oms_group = ?";
        return Sql.list(connection, query, row -> Sql.position(row, 1), omsGroup).stream()
                .findFirst()
                .orElseThrow(() -> new SQLException("the cursor of " + stream + " has been deleted"));
    }

    int lastOmsGroup() throws SQLException {
        String query = "SELECT COALESCE(MAX(oms_group), 0) FROM " + cursors + " WHERE id > 0";
        return Sql.list(connection, query, row -> row.getInt(1)).get(0);
    }

    List<Gap> gaps() throws SQLException {
        return gaps.all();
    }

    Strays strays() {
        List<String> identity = rows instanceof TradeRows ? List.of("matching_group", "result_id") : List.of("message");
        return new Strays(connection, table, cursors, omsGroup, identity);
    }

    long rowsBetween(long afterId, long lastId) throws SQLException {
        String query = "SELECT COUNT(*) FROM " + table + " WHERE oms_group = ? AND id > ? AND id <= ?";
        return Sql.list(connection, query, row -> row.getLong(1), omsGroup, afterId, lastId)
                .get(0);
    }

    /** The highest number if there is none. */
    long firstRowAfter(long id) throws SQLException {
        long first = number("SELECT MIN(id) FROM " + table + " WHERE oms_group = ? AND id > " + id);
        return first == 0 ? Long.MAX_VALUE : first;
    }

    /** Whether the archive has the span that starts at this mark, as the marks say it must be. */
    boolean isArchived(long afterId) throws SQLException {
        Optional<Position> to = marks.after(afterId);
        return to.isPresent() && archived(afterId, to.get()).isPresent();
    }

    /**
     * Posts consecutive blocks and moves the cursor past them.
     *
     * @return false, with nothing done, if the cursor was not at the start of the blocks
     */
    boolean post(List<Block> blocks) throws SQLException {
        Position after = blocks.get(0).after();
        Position last = blocks.get(blocks.size() - 1).last();
        // The cursor goes first: its row lock makes a second ledger wait, and then find that it has lost.
        if (!moveCursor(after, last)) {
            return false;
        }
        if (lastStrayId == NOT_READ) {
            // Not at the opening, or a bad last page would hide all the others from a reader.
            lastStrayId = number("SELECT MAX(id) FROM " + table + " WHERE oms_group = ?");
        }
        if (lastStrayId > after.id()) {
            delete(after.id(), last.id());
        }
        insert(blocks);
        return true;
    }

    /** Moves the cursor over a gap, and records it. Returns false if the cursor was not at its start. */
    boolean skip(Gap gap) throws SQLException {
        if (!moveCursor(gap.from(), gap.to())) {
            return false;
        }
        gaps.add(gap);
        return true;
    }

    /** See {@link Gaps#asItHoldsHere}. */
    Gap asItHoldsHere(Piece.Missing theirs) throws SQLException {
        return gaps.asItHoldsHere(theirs);
    }

    /** See {@link Gaps#adoptCause}. */
    boolean adoptCause(Piece.Missing theirs) throws SQLException {
        // SQLite waits for another writer only if the transaction has not yet read.
        Sql.update(connection, "UPDATE " + cursors + " SET id = id WHERE oms_group = ?", omsGroup);
        return gaps.adoptCause(theirs);
    }

    /** Puts whatever a block has of a gap or of damaged rows in their place. Returns the last ID that it put. */
    long replace(Gap gap, Block block) throws SQLException {
        Block part = Blocks.slice(block, gap.from().id(), gap.to().id());
        boolean startsElsewhere =
                part.after().id() == gap.from().id() && !part.after().equals(gap.from());
        // The checksum at the end of damaged rows may be what is damaged.
        boolean endsElsewhere = gap.cause() != Gap.Cause.DAMAGED
                && part.last().id() == gap.to().id()
                && !part.last().equals(gap.to());
        if (startsElsewhere || endsElsewhere) {
            throw new SQLException("another copy of " + stream + " has a different history at " + gap.range());
        }
        // This also locks the cursor's row.
        Sql.update(
                connection,
                "UPDATE " + cursors + " SET checksum = CASE id WHEN ? THEN ? ELSE checksum END WHERE oms_group = ?",
                part.last().id(),
                Sql.checksum(part.last()),
                omsGroup);
        if (cursor().id() < part.last().id()) {
            throw new SQLException("the database has gone back while " + stream + " was being mended");
        }
        delete(part.after().id(), part.last().id());
        insert(List.of(part));
        gaps.remove(part.after(), part.last());
        return part.last().id();
    }

    /** Encodes the rows around an ID again, from the known position before it to the one after it. */
    public Piece read(long afterId) throws SQLException {
        Position cursor = cursor();
        if (afterId >= cursor.id()) {
            return new Piece.End(cursor.id(), "");
        }
        Position from = marks.atOrBefore(afterId).orElse(Position.START);
        Position to =
                marks.after(afterId).filter(mark -> mark.id() < cursor.id()).orElse(cursor);
        List<Gap> all = gaps.all();
        for (Gap gap : all) {
            if (gap.to().id() <= afterId) {
                from = gap.to().id() >= from.id() ? gap.to() : from;
            } else if (gap.from().id() <= afterId) {
                return ExcusedHoles.attach(gap, "", all);
            } else if (gap.from().id() < to.id()) {
                to = gap.from();
            }
        }
        Optional<Block> block = to.id() > Marks.next(from.id()) ? Optional.empty() : encode(from, to.id());
        Position start = from;
        if (block.isEmpty() || !block.get().last().equals(to)) {
            block = archived(afterId, to).filter(span -> span.after().equals(start));
        }
        return block.isPresent()
                ? new Piece.Held(Blocks.slice(block.get(), afterId, to.id()))
                : new Piece.Missing(new Gap(from, to, Gap.Cause.DAMAGED));
    }

    /** A file that cannot be read is damage like any other, so its rows come back from another ledger. */
    private Optional<Block> archived(long afterId, Position to) {
        try {
            return database.archive()
                    .span(cluster, stream, afterId)
                    .filter(span -> span.last().equals(to) && span.isIntact());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Empty if a row is missing or unreadable. */
    private Optional<Block> encode(Position from, long lastId) throws SQLException {
        Writer out = new Writer();
        try {
            int count = rows.encode(from.id(), lastId, out);
            return count == lastId - from.id() ? Optional.of(Block.of(from, count, out.view())) : Optional.empty();
        } catch (SQLException e) {
            // The rest of the file may be the only copy, so it stays in use until a write fails.
            if (database.isCorruption(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Gives marks to each run of rows between gaps that has the checksum which 0.1.0 stored at its end. */
    private void addMarks() throws SQLException {
        List<Position> found = new ArrayList<>();
        Position from = Position.START;
        for (Gap gap : gaps.all()) {
            found.addAll(marksBetween(from, gap.from()));
            from = gap.to();
        }
        found.addAll(marksBetween(from, cursor()));
        database.beforeWriting(connection);
        for (Position mark : found) {
            marks.add(mark);
        }
        Sql.update(connection, "UPDATE " + cursors + " SET format = ? WHERE oms_group = ?", FORMAT, omsGroup);
    }

    private List<Position> marksBetween(Position from, Position to) throws SQLException {
        List<Position> found = new ArrayList<>();
        Position at = from;
        while (at.id() < to.id()) {
            Optional<Block> block = encode(at, Math.min(Marks.next(at.id()), to.id()));
            if (block.isEmpty()) {
                break;
            }
            at = block.get().last();
            if (at.id() % Marks.SPAN == 0) {
                found.add(at);
            }
        }
        return at.equals(to) ? found : List.of();
    }

    private void insert(List<Block> blocks) throws SQLException {
        rows.insert(blocks);
        for (Block block : blocks) {
            marks.addFrom(block);
        }
    }

    int delete(long afterId, long lastId) throws SQLException {
        String command = "DELETE FROM " + table + " WHERE oms_group = ? AND id > ? AND id <= ?";
        return Sql.update(connection, command, omsGroup, afterId, lastId);
    }

    private boolean moveCursor(Position from, Position to) throws SQLException {
        String command =
                "UPDATE " + cursors + " SET id = ?, checksum = ? WHERE oms_group = ? AND id = ? AND checksum = ?";
        return Sql.update(connection, command, to.id(), Sql.checksum(to), omsGroup, from.id(), Sql.checksum(from)) > 0;
    }

    private long number(String query) throws SQLException {
        return Sql.list(connection, query, row -> row.getLong(1), omsGroup).get(0);
    }

    private void requireOwner(String cluster) throws SQLException {
        record Owner(String cluster, int format) {}
        String query = "SELECT cluster, format FROM cursors UNION SELECT cluster, format FROM change_cursors";
        for (Owner owner : Sql.list(connection, query, row -> new Owner(row.getString(1), row.getInt(2)))) {
            if (owner.format > FORMAT) {
                throw new SQLException("the database has format " + owner.format + ", not " + FORMAT);
            }
            if (!cluster.equals(owner.cluster)) {
                throw new SQLException("the database belongs to cluster " + owner.cluster + ", not " + cluster);
            }
        }
    }
}
