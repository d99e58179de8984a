package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Sorts a day's entries by holding, keeping their order. They need not fit in memory. */
final class SortedEntries implements AutoCloseable {
    /** About a million entries of a few holdings. Arrays that have just grown take twice as much. */
    private static final long MOST_BYTES_IN_MEMORY = 48 << 20;

    private static final int BYTES_A_RUN = 250;

    /** Groups are read in turn, and an account can be in another one after a restore. */
    record Key(long holding, int generation) {
        static final Comparator<Key> ORDER =
                Comparator.comparingLong(Key::holding).thenComparingInt(Key::generation);
    }

    /** Encoded entries that follow each other. */
    record Run(Key key, DirectBuffer entries) {}

    private record Entry(long timeMs, int accounts, long units, Movement.Reason reason) {
        static final Codec<Entry> CODEC = Codec.of(Entry.class);
    }

    private final long mostBytes;
    private final LongHashSet holdings = new LongHashSet();
    private final List<PeriodAccounts> accounts = new ArrayList<>();
    private final Map<Key, Writer> runs = new HashMap<>();
    private long bytes;
    private @Nullable SpilledEntries spilled;
    private @Nullable Iterator<Run> sorted;
    private final Reader current = new Reader();
    private long currentHolding;

    SortedEntries() {
        this(MOST_BYTES_IN_MEMORY);
    }

    SortedEntries(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    static KestrelException failure(SQLException cause) {
        return new KestrelException("cannot sort the day's entries in a temporary file: " + cause.getMessage(), cause);
    }

    void add(Movement entry) {
        if (!accounts.contains(entry.accounts())) {
            accounts.add(entry.accounts());
        }
        Writer run = runs.computeIfAbsent(new Key(entry.holding(), entry.accounts().period.generation), key -> {
            holdings.add(key.holding);
            bytes += BYTES_A_RUN;
            return new Writer(64);
        });
        bytes -= run.length();
        bytes += Entry.CODEC
                .write(
                        new Entry(
                                entry.timeMs(),
                                accounts.indexOf(entry.accounts()),
                                entry.units(),
                                entry.reason().get()),
                        run)
                .length();
        try {
            if (bytes > mostBytes) {
                spill();
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    Set<Long> holdings() {
        return holdings;
    }

    /** A holding's next entry, or null. Ask for the holdings in rising order, and add nothing afterwards. */
    @Nullable
    Movement next(long holding) throws SQLException {
        if (current.remaining() == 0) {
            Run run = nextRun();
            if (run == null) {
                return null;
            }
            currentHolding = run.key.holding;
            current.wrap(run.entries);
        }
        if (currentHolding != holding) {
            return null;
        }
        Entry entry = Entry.CODEC.read(current);
        return new Movement(entry.timeMs, holding, accounts.get(entry.accounts), entry.units, entry::reason);
    }

    @Override
    public void close() throws SQLException {
        if (spilled != null) {
            spilled.close();
        }
    }

    private @Nullable Run nextRun() throws SQLException {
        if (spilled != null) {
            return (runs.isEmpty() ? spilled : spill()).next();
        }
        if (sorted == null) {
            sorted = inOrder().iterator();
        }
        return sorted.hasNext() ? sorted.next() : null;
    }

    private SpilledEntries spill() throws SQLException {
        if (spilled == null) {
            spilled = new SpilledEntries();
        }
        for (Run run : inOrder()) {
            spilled.add(run);
        }
        runs.clear();
        bytes = 0;
        return spilled;
    }

    private List<Run> inOrder() {
        return runs.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Key.ORDER))
                .map(run -> new Run(run.getKey(), run.getValue().view()))
                .toList();
    }
}
