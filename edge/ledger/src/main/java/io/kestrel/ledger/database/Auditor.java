package io.kestrel.ledger.database;

import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes one {@link Audit}, a range of IDs at a time, on several threads. Each piece is a transaction of its own, as a long one would keep
 * SQLite from reusing its log.
 */
final class Auditor {
    static final long RANGE_IDS = 32L * Marks.SPAN;

    /** Each has a connection. A server has other clients, and its own threads do half of the work. */
    private static final int MOST_THREADS_A_FILE = 12;

    private static final int MOST_THREADS_A_SERVER = 4;

    /** What one range has. With {@code damage}, that is only as far as it was read. */
    private record Count(long held, long rows, List<Gap> gaps, Optional<Gap> damage) {}

    private final Tables tables;
    private final String stream;
    private final Position cursor;

    /** The ID before the first range, and the last of each. */
    private final List<Long> ends;

    private final AtomicInteger begun = new AtomicInteger();
    private final ConcurrentSkipListMap<Integer, Count> counts = new ConcurrentSkipListMap<>();
    private volatile boolean stopped;

    Auditor(Tables tables, String stream, long rangeIds) throws SQLException {
        this.tables = tables;
        this.stream = stream;
        Audit extent = Audit.extent(tables, stream);
        cursor = extent.cursor();
        ends = endsOfRanges(extent, rangeIds);
    }

    /** A gap may be a whole generation long, so no range ends within one. */
    private static List<Long> endsOfRanges(Audit extent, long rangeIds) {
        long lastId = extent.cursor().id();
        List<Long> ends = new ArrayList<>(List.of(0L));
        for (long id = rangeIds; id < lastId; id += rangeIds) {
            long atId = id;
            Optional<Gap> around = extent.gaps().stream()
                    .filter(gap -> gap.from().id() < atId && atId < gap.to().id())
                    .findFirst();
            if (around.isPresent()) {
                long inGapId = around.get().to().id() - 1;
                id = inGapId - inGapId % rangeIds;
            } else {
                ends.add(id);
            }
        }
        ends.add(lastId);
        return ends;
    }

    Audit take() throws SQLException {
        countRanges();
        List<Gap> gaps = new ArrayList<>();
        long held = 0;
        long rows = 0;
        for (Count count : counts.values()) {
            count.gaps.stream().filter(gap -> !gaps.contains(gap)).forEach(gaps::add);
            held += count.held;
            rows += count.rows;
            if (count.damage.isPresent()) {
                String fault = "among " + count.damage.get().range() + " of " + stream
                        + ", a row is missing or does not give the stream's checksum";
                return new Audit(stream, cursor, held, gaps, fault);
            }
        }
        String fault = rows == held ? "" : "it has " + rows + " rows of " + stream + ", but has posted " + held;
        if (fault.isEmpty()
                && !tables.in(stream, posted -> posted.strays().find()).isEmpty()) {
            fault = "it has rows of " + Streams.kind(stream) + " with an oms_group and id that it has not posted";
        }
        return new Audit(stream, cursor, rows, gaps, fault);
    }

    private void countRanges() throws SQLException {
        int most = tables.database() instanceof SqliteDatabase ? MOST_THREADS_A_FILE : MOST_THREADS_A_SERVER;
        int threads =
                Math.min(ends.size() - 1, Math.min(most, Runtime.getRuntime().availableProcessors()));
        if (threads == 1) {
            countWith(tables);
            return;
        }
        Callable<Boolean> work = () -> {
            try (Tables own = tables.another()) {
                countWith(own);
                return true;
            }
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads, task -> new Thread(task, "audit"));
        try {
            for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, work))) {
                done.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException("the audit was interrupted", e);
        } finally {
            pool.shutdown();
        }
    }

    /** Ranges are begun in order and always finished, so all before the first damage are counted. */
    private void countWith(Tables own) throws SQLException {
        try {
            for (int range; !stopped && (range = begun.getAndIncrement()) < ends.size() - 1; ) {
                Count count = count(own, ends.get(range), ends.get(range + 1));
                counts.put(range, count);
                if (count.damage.isPresent()) {
                    return;
                }
            }
        } finally {
            stopped = true;
        }
    }

    private Count count(Tables own, long firstAfterId, long lastId) throws SQLException {
        List<Gap> gaps = new ArrayList<>();
        long held = 0;
        long archived = 0;
        for (long id = firstAfterId; id < lastId; ) {
            long afterId = id;
            Piece piece = own.in(stream, posted -> posted.read(afterId));
            if (piece instanceof Piece.Held next) {
                id = Math.min(next.block().last().id(), lastId);
                held += id - afterId;
                if (own.database().archive().exists() && own.in(stream, posted -> posted.firstRowAfter(afterId)) > id) {
                    archived += id - afterId;
                }
            } else if (piece instanceof Piece.Missing missing) {
                if (missing.gap().cause() == Gap.Cause.DAMAGED) {
                    return new Count(held, 0, gaps, Optional.of(missing.gap()));
                }
                gaps.add(missing.gap());
                id = missing.gap().to().id();
            } else {
                throw new SQLException("the database has gone back during the audit");
            }
        }
        long belowId = firstAfterId == 0 ? Long.MIN_VALUE : firstAfterId;
        long rows = archived + own.in(stream, posted -> posted.rowsBetween(belowId, lastId));
        return new Count(held, rows, gaps, Optional.empty());
    }
}
