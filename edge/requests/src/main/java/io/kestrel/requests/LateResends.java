package io.kestrel.requests;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.requests.parquet.Column;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one account in a stretch that only repeat an earlier request. Order management has forgotten that one's terms, so it
 * must record whatever comes under its number. The record still has them.
 */
final class LateResends {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RequestRecord record;
    private final Question.Filter account;
    private final Stretch stretch;

    /** By number, a hash of the original's terms. It is read when it is first needed. */
    private @Nullable Long2LongHashMap originals;

    LateResends(RequestRecord record, Question.Filter account, Stretch stretch) {
        this.record = record;
        this.account = account;
        this.stretch = stretch;
    }

    /** False if the record lacks the original. */
    boolean contains(long[] row) {
        if (!isLate(row)) {
            return false;
        }
        if (originals == null) {
            originals = findOriginals();
        }
        return originals.get(RequestTable.REQUEST.of(row)) == hashOfTerms(row);
    }

    private Long2LongHashMap findOriginals() {
        var wanted = new LongHashSet();
        record.scan(stretch, PartTable.REQUESTS, account, row -> {
            if (isLate(row)) {
                wanted.add(RequestTable.REQUEST.of(row));
            }
        });
        long lowest = wanted.stream().mapToLong(Long::longValue).min().orElse(Long.MAX_VALUE);
        var found = new Long2LongHashMap(0);
        long reached = collect(stretch, wanted, found);
        List<Stretch> all = reached > lowest ? record.chain(Point.START, 0).stretches : List.of();
        for (int at = all.size() - 1; at >= 0 && reached > lowest; at--) {
            if (all.get(at).start().isBefore(stretch.start())) {
                reached = collect(all.get(at), wanted, found);
            }
        }
        return found;
    }

    /** Returns the lowest number that is used there. A restore can free a number, so its latest use counts. */
    private long collect(Stretch from, LongHashSet wanted, Long2LongHashMap found) {
        var used = new LongSummaryStatistics();
        record.scan(from, PartTable.REQUESTS, account, row -> {
            long number = RequestTable.REQUEST.of(row);
            if (RequestTable.usesItsNumber(row)) {
                used.accept(number);
                if (wanted.remove(number)) {
                    found.put(number, hashOfTerms(row));
                }
            }
        });
        return used.getMin();
    }

    private static boolean isLate(long[] row) {
        return RequestTable.OUTCOME.of(row) == RequestTable.code(Outcome.TOO_OLD) && RequestTable.REQUEST.of(row) > 0;
    }

    /** Never zero. */
    private static long hashOfTerms(long[] row) {
        long hash = MULTIPLIER;
        for (Column term : RequestTable.TERMS) {
            hash = Long.rotateLeft((hash ^ term.of(row)) * MULTIPLIER, 29);
        }
        return hash == 0 ? 1 : hash;
    }
}
