package io.kestrel.api;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;

/** Each instrument's candles and latest trades, in a SQLite file that holds nothing but what the record does. For any thread. */
final class MarketHistory implements AutoCloseable {
    static final int MOST_TRADES = 200;
    static final long MINUTE_MS = 60_000;
    static final long HOUR_MS = 60 * MINUTE_MS;
    static final long DAY_MS = 24 * HOUR_MS;

    private static final int VERSION = 2;

    /** The lengths that are stored, longest first. Others are added up from these. */
    private static final List<Long> STORED_MS = List.of(DAY_MS, HOUR_MS, MINUTE_MS);

    private static final List<String> TABLES = List.of(
            "cursors (oms_group INTEGER PRIMARY KEY, id, checksum)",
            "busts (trade_id TEXT PRIMARY KEY)",
            "doubted (instrument INTEGER PRIMARY KEY)",
            "lost (stream, after_id, last_id, PRIMARY KEY (stream, after_id))",
            // A run is a stream's trades from the end of one range of lost rows to the start of the next.
            "runs (oms_group, matching_group, after_id, first_ms, last_ms,"
                    + " PRIMARY KEY (oms_group, matching_group, after_id))",
            "latest (instrument INTEGER PRIMARY KEY, trades)",
            "candles (instrument, length_ms, start_ms, first_id, open, high, low, last_id, close, lots, value, count,"
                    + " PRIMARY KEY (instrument, length_ms, start_ms)) WITHOUT ROWID");

    private final Connection connection;
    private final Map<String, PreparedStatement> prepared = new HashMap<>();

    private record Slot(long listing, long lengthMs, long startMs) {
        Slot within(long longerMs) {
            return new Slot(listing, longerMs, startMs - startMs % longerMs);
        }
    }

    @FunctionalInterface
    private interface Work<T> {
        T run() throws SQLException;
    }

    MarketHistory(Path folder) throws IOException {
        Path file = PrivateFiles.folder(folder).resolve("markets.db");
        try {
            connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
            try (Statement statement = connection.createStatement()) {
                statement.execute("PRAGMA journal_mode = WAL");
                statement.execute("PRAGMA synchronous = NORMAL");
                for (String table : TABLES) {
                    statement.execute("CREATE TABLE IF NOT EXISTS " + table);
                }
                emptyIfOlder(statement);
            }
            connection.setAutoCommit(false);
        } catch (SQLException e) {
            throw new IOException(file + " cannot be opened (" + e.getMessage() + "); it may be deleted", e);
        }
    }

    /** A file of an earlier release may have passed over lost rows, and does not say so. */
    private static void emptyIfOlder(Statement statement) throws SQLException {
        boolean older;
        try (ResultSet row = statement.executeQuery("PRAGMA user_version")) {
            older = row.next() && row.getInt(1) < VERSION;
        }
        statement.execute("BEGIN");
        for (String table : older ? TABLES : List.<String>of()) {
            statement.execute(emptying(table));
        }
        statement.execute("PRAGMA user_version = " + VERSION);
        statement.execute("COMMIT");
    }

    private static String emptying(String table) {
        return "DELETE FROM " + table.substring(0, table.indexOf(' '));
    }

    /** The key of an instrument's rows. A restore may free its number, so each generation of result IDs has its own. */
    static long listing(int generation, int instrument) {
        return (generation - 1L) << Integer.SIZE | instrument;
    }

    static long listingOf(Trade trade) {
        return listing(Generations.of(trade.resultId), trade.instrument);
    }

    /** Those that have trades, oldest first. */
    List<Integer> generations() {
        return inTransaction(() -> {
            List<Integer> found = new ArrayList<>();
            for (int next = 1; ; ) {
                try (ResultSet row = bound(
                                "SELECT instrument FROM latest WHERE instrument >= ? ORDER BY 1 LIMIT 1",
                                listing(next, 0))
                        .executeQuery()) {
                    if (!row.next()) {
                        return found;
                    }
                    int generation = (int) (row.getLong(1) >> Integer.SIZE) + 1;
                    found.add(generation);
                    next = generation + 1;
                }
            }
        });
    }

    /** How far a group's trades have been added, or for its negative number, how far its changes have been read. */
    Position cursor(int omsGroup) {
        return inTransaction(() -> {
            try (ResultSet row = bound("SELECT id, checksum FROM cursors WHERE oms_group = ?", omsGroup)
                    .executeQuery()) {
                return row.next() ? new Position(row.getLong(1), row.getInt(2)) : Position.START;
            }
        });
    }

    /** Notes that a restore may have undone some of a listing's trades, before they are added. */
    void doubt(long listing) {
        inTransaction(() -> bound("REPLACE INTO doubted VALUES (?)", listing).executeUpdate());
    }

    boolean isInDoubt(long listing) {
        return inTransaction(() -> {
            try (ResultSet row =
                    bound("SELECT 1 FROM doubted WHERE instrument = ?", listing).executeQuery()) {
                return row.next();
            }
        });
    }

    /** Notes rows that are to be passed over. All that precede them must have been added. */
    void lose(LostRows rows) {
        inTransaction(() -> bound("REPLACE INTO lost VALUES (?, ?, ?)", rows.stream(), rows.afterId(), rows.lastId())
                .executeUpdate());
    }

    List<LostRows> lost() {
        return inTransaction(() -> {
            List<LostRows> all = new ArrayList<>();
            try (ResultSet row = bound("SELECT * FROM lost ORDER BY 1, 2").executeQuery()) {
                while (row.next()) {
                    all.add(new LostRows(row.getString(1), row.getLong(2), row.getLong(3)));
                }
            }
            return all;
        });
    }

    /** From a matching group's last trade before some lost ones to its first after them, which one stream has in order. */
    Span around(LostRows trades, int matchingGroup) {
        String runs = " FROM runs WHERE oms_group = ?1 AND matching_group = ?2 AND after_id";
        String query = "SELECT coalesce((SELECT last_ms" + runs + " < ?3 ORDER BY after_id DESC), 0),"
                + " coalesce((SELECT first_ms" + runs + " >= ?3 ORDER BY after_id), ?4)";
        return inTransaction(() -> {
            try (ResultSet row = bound(
                            query, Streams.source(trades.stream()), matchingGroup, trades.lastId(), Long.MAX_VALUE)
                    .executeQuery()) {
                row.next();
                return new Span(row.getLong(1), row.getLong(2));
            }
        });
    }

    /** Adds trades and moves the cursor, both or neither. */
    void add(int omsGroup, List<Trade> trades, Position last) {
        Map<Slot, Candle> minutes = new HashMap<>();
        Map<Long, List<Trade>> byListing = new HashMap<>();
        Set<TradeId> busted = inTransaction(this::readBusts);
        Map<Integer, Span> runs = new HashMap<>();
        for (Trade trade : trades) {
            runs.merge(
                    trade.matchingGroup,
                    new Span(trade.timeMs, trade.timeMs),
                    (earlier, later) -> new Span(earlier.firstMs(), later.lastMs()));
            if (busted.contains(trade.id())) {
                continue;
            }
            minutes.merge(minuteOf(trade), Candle.of(trade), Candle::and);
            byListing
                    .computeIfAbsent(listingOf(trade), none -> new ArrayList<>())
                    .add(trade);
        }
        Map<Slot, Candle> candles = new HashMap<>();
        minutes.forEach((minute, candle) ->
                STORED_MS.forEach(lengthMs -> candles.merge(minute.within(lengthMs), candle, Candle::and)));
        inTransaction(() -> {
            for (var candle : candles.entrySet()) {
                store(candle.getKey(), candle.getValue());
            }
            for (var its : byListing.entrySet()) {
                store(its.getKey(), its.getValue(), busted);
            }
            for (var run : runs.entrySet()) {
                extendRun(omsGroup, run.getKey(), run.getValue());
            }
            return bound("REPLACE INTO cursors VALUES (?, ?, ?)", omsGroup, last.id(), last.checksum())
                    .executeUpdate();
        });
    }

    private void extendRun(int omsGroup, int matchingGroup, Span added) throws SQLException {
        bound(
                        "INSERT INTO runs VALUES (?, ?, (SELECT coalesce(max(last_id), 0) FROM lost WHERE stream = ?), ?, ?)"
                                + " ON CONFLICT DO UPDATE SET last_ms = excluded.last_ms",
                        omsGroup,
                        matchingGroup,
                        Streams.trades(omsGroup),
                        added.firstMs(),
                        added.lastMs())
                .executeUpdate();
    }

    /**
     * Takes a trade out, and may be repeated. A high or a low cannot be subtracted, so its minute is added up again, and an older trade
     * may have to take its place among the latest. {@code reread} must
     * visit the trades of its matching group that have been added, from a candle's first through its last.
     *
     * @param onShortfall runs if that gave fewer trades than the candle counts, and may throw before anything has changed
     */
    void bust(Trade trade, Runnable onShortfall, BiConsumer<Candle, Consumer<Trade>> reread) {
        Set<TradeId> busted = inTransaction(this::readBusts);
        boolean isNew = busted.add(trade.id());
        Slot minute = minuteOf(trade);
        Map<Slot, Candle> rest = new HashMap<>();
        var newest = new TreeMap<Long, Trade>();
        Map<Long, Candle> doubted = inTransaction(() -> read(minute, minute.startMs + 1));
        Map<Long, Candle> refills = inTransaction(() -> minutesToRefillFrom(minute.listing, trade.id()));
        doubted.putAll(refills);
        Map<Long, Long> found = new HashMap<>();
        doubted.forEach((startMs, old) -> reread.accept(old, other -> {
            if (!minuteOf(other).equals(new Slot(minute.listing, MINUTE_MS, startMs))) {
                return;
            }
            boolean stands = !busted.contains(other.id());
            if (stands || (isNew && other.id().equals(trade.id()))) {
                found.merge(startMs, 1L, Long::sum);
            }
            if (stands) {
                if (startMs == minute.startMs) {
                    rest.merge(minute, Candle.of(other), Candle::and);
                }
                if (refills.containsKey(startMs)) {
                    newest.put(other.resultId, copyOf(other));
                }
                if (newest.size() > MOST_TRADES) {
                    newest.pollFirstEntry();
                }
            }
        }));
        // A candle's count proves that its minute was read whole, whatever gaps the search has passed.
        doubted.forEach((startMs, old) -> {
            if (found.getOrDefault(startMs, 0L) < old.count()) {
                onShortfall.run();
            }
        });
        inTransaction(() -> {
            replace(minute, rest.values());
            for (int at = STORED_MS.size() - 2; at >= 0; at--) {
                Slot whole = minute.within(STORED_MS.get(at));
                replace(
                        whole,
                        read(whole.within(STORED_MS.get(at + 1)), whole.startMs + whole.lengthMs)
                                .values());
            }
            store(minute.listing, newest.values(), busted);
            return bound("REPLACE INTO busts VALUES (?)", trade.id().toString()).executeUpdate();
        });
    }

    /** By their starts: the minutes with trades that may be among the latest once this one has gone, but are not stored. */
    private Map<Long, Candle> minutesToRefillFrom(long listing, TradeId going) throws SQLException {
        List<Trade> stored = readLatest(listing);
        Map<Long, Candle> minutes = new HashMap<>();
        if (stored.stream().noneMatch(trade -> trade.id().equals(going))) {
            return minutes;
        }
        // Clocks can step back, so the minutes are told by their IDs: the last that ends before those stored, and any
        // across their start.
        String query = "WITH older AS (SELECT start_ms, last_id FROM candles"
                + " WHERE instrument = ?1 AND length_ms = ?2 AND first_id < ?3) SELECT start_ms FROM older"
                + " WHERE last_id >= (SELECT coalesce(max(last_id), 0) FROM older WHERE last_id < ?3)";
        try (ResultSet row =
                bound(query, listing, MINUTE_MS, stored.get(0).resultId).executeQuery()) {
            while (row.next()) {
                minutes.putAll(read(new Slot(listing, MINUTE_MS, row.getLong(1)), row.getLong(1) + 1));
            }
        }
        return minutes;
    }

    private static Trade copyOf(Trade trade) {
        var out = new Writer();
        trade.write(out);
        return new Trade().read(new Reader().wrap(out.view()));
    }

    void clear() {
        inTransaction(() -> {
            for (String table : TABLES) {
                bound(emptying(table)).executeUpdate();
            }
            return true;
        });
    }

    /** Oldest first. */
    List<Trade> latest(long listing) {
        return inTransaction(() -> readLatest(listing));
    }

    /** Those with trades, by their starts, which are from one time and before another. All three are multiples of a minute. */
    NavigableMap<Long, Candle> candles(long listing, long lengthMs, long fromMs, long beforeMs) {
        long storedMs = STORED_MS.stream()
                .filter(stored -> lengthMs % stored == 0)
                .findFirst()
                .orElseThrow();
        var candles = new TreeMap<Long, Candle>();
        inTransaction(() -> read(new Slot(listing, storedMs, fromMs), beforeMs))
                .forEach((startMs, part) -> candles.merge(startMs - startMs % lengthMs, part, Candle::and));
        return candles;
    }

    @Override
    public synchronized void close() throws SQLException {
        connection.close();
    }

    private Map<Long, Candle> read(Slot from, long beforeMs) throws SQLException {
        String query = "SELECT start_ms, first_id, open, high, low, last_id, close, lots, value, count FROM candles"
                + " WHERE instrument = ? AND length_ms = ? AND start_ms >= ? AND start_ms < ?";
        Map<Long, Candle> found = new HashMap<>();
        try (ResultSet row = bound(query, from.listing, from.lengthMs, from.startMs, beforeMs)
                .executeQuery()) {
            while (row.next()) {
                found.put(
                        row.getLong(1),
                        new Candle(
                                row.getLong(2),
                                row.getLong(3),
                                row.getLong(4),
                                row.getLong(5),
                                row.getLong(6),
                                row.getLong(7),
                                new BigInteger(row.getBytes(8)),
                                new BigInteger(row.getBytes(9)),
                                row.getLong(10)));
            }
        }
        return found;
    }

    private static Slot minuteOf(Trade trade) {
        return new Slot(listingOf(trade), 1, trade.timeMs).within(MINUTE_MS);
    }

    private Set<TradeId> readBusts() throws SQLException {
        Set<TradeId> busted = new HashSet<>();
        try (ResultSet row = bound("SELECT trade_id FROM busts").executeQuery()) {
            while (row.next()) {
                busted.add(TradeId.parse(row.getString(1)));
            }
        }
        return busted;
    }

    private void replace(Slot slot, Collection<Candle> parts) throws SQLException {
        bound(
                        "DELETE FROM candles WHERE instrument = ? AND length_ms = ? AND start_ms = ?",
                        slot.listing,
                        slot.lengthMs,
                        slot.startMs)
                .executeUpdate();
        for (Candle part : parts) {
            store(slot, part);
        }
    }

    private void store(Slot slot, Candle more) throws SQLException {
        Candle all = read(slot, slot.startMs + 1).values().stream().reduce(more, Candle::and);
        bound(
                        "REPLACE INTO candles VALUES (?" + ", ?".repeat(11) + ")",
                        slot.listing,
                        slot.lengthMs,
                        slot.startMs,
                        all.firstId(),
                        all.open(),
                        all.high(),
                        all.low(),
                        all.lastId(),
                        all.close(),
                        all.lots().toByteArray(),
                        all.value().toByteArray(),
                        all.count())
                .executeUpdate();
    }

    private List<Trade> readLatest(long listing) throws SQLException {
        List<Trade> trades = new ArrayList<>();
        try (ResultSet row =
                bound("SELECT trades FROM latest WHERE instrument = ?", listing).executeQuery()) {
            var message = new Reader();
            for (var all = new Reader().wrap(new UnsafeBuffer(row.next() ? row.getBytes(1) : new byte[0]));
                    all.nextMessage(message); ) {
                trades.add(new Trade().read(message));
            }
        }
        return trades;
    }

    private void store(long listing, Collection<Trade> more, Set<TradeId> busted) throws SQLException {
        List<Trade> all = readLatest(listing);
        Set<Long> stored = all.stream().map(trade -> trade.resultId).collect(Collectors.toSet());
        more.stream().filter(trade -> !stored.contains(trade.resultId)).forEach(all::add);
        all.removeIf(trade -> busted.contains(trade.id()));
        all.sort(Comparator.comparingLong(trade -> trade.resultId));
        var out = new Writer();
        for (Trade trade : all.subList(Math.max(0, all.size() - MOST_TRADES), all.size())) {
            trade.write(out.beginMessage());
            out.endMessage();
        }
        bound(
                        "REPLACE INTO latest VALUES (?, ?)",
                        listing,
                        Writer.copyOf(out.view()).byteArray())
                .executeUpdate();
    }

    private PreparedStatement bound(String sql, Object... values) throws SQLException {
        PreparedStatement statement = prepared.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            prepared.put(sql, statement);
        }
        for (int i = 0; i < values.length; i++) {
            statement.setObject(i + 1, values[i]);
        }
        return statement;
    }

    private synchronized <T> T inTransaction(Work<T> work) {
        try {
            T result = work.run();
            connection.commit();
            return result;
        } catch (SQLException e) {
            // The driver closes a statement that has failed.
            prepared.clear();
            try {
                connection.rollback();
            } catch (SQLException alreadyOver) {
                e.addSuppressed(alreadyOver);
            }
            throw new KestrelException("markets.db has failed (" + e.getMessage() + "); it may be deleted", e);
        }
    }
}
