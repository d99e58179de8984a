package io.kestrel.ledger.statement;

import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What each instrument's number meant in each generation. A restore that loses a listing frees its number, so an old row must not be
 * read under today's listing. A generation here is that of a row's result ID, which moves only when data is lost.
 */
public final class PastListings {
    private final NavigableMap<Integer, Map<Integer, Instrument>> byGeneration = new TreeMap<>();
    private final NavigableMap<Integer, Long> startsMs = new TreeMap<>();

    PastListings() {}

    /** From the first order-management group's changes, since every listing goes there first. */
    public static PastListings read(RecordSource ledgers, List<Daybook> daybooks, int omsGroups) {
        return RecordView.withAny(ledgers, daybooks, omsGroups, readings -> {
            var past = new PastListings();
            RecordView reading = readings.get();
            for (Period period : reading.outlines.get(0).periods) {
                past.add(
                        period.generation,
                        period.start.timeMs(),
                        period.listings.values().stream()
                                .map(listed -> listed.instrument())
                                .toList());
            }
            reading.counted.hidden(1).stream()
                    .filter(range -> range.stream().equals(Streams.changes(1)) && range.kind() == Cutoff.Kind.UNKNOWN)
                    .forEach(range -> past.addLeftOut(ledgers, range));
            return past;
        });
    }

    /** Rows that statements leave out still had their instruments, and a later restore may bring them back. */
    private void addLeftOut(RecordSource ledgers, Cutoff.Range range) {
        for (var changes = new Messages(ledgers, range.stream(), range.afterId()); changes.next(range.lastId()); ) {
            Change change = Change.CODEC.read(changes.message);
            if (change.event() instanceof Change.Listed listed) {
                add(Generations.of(changes.id()), change.timeMs(), List.of(listed.instrument()));
            }
        }
    }

    /** Takes a period's instruments as they were first listed in it. Periods come in order. */
    void add(int generation, long startMs, List<Instrument> listed) {
        startsMs.putIfAbsent(generation, startMs);
        Map<Integer, Instrument> known = byGeneration.computeIfAbsent(generation, first -> new HashMap<>());
        listed.forEach(one -> known.merge(one.id(), one, (earlier, later) -> mayBe(earlier, later) ? earlier : later));
    }

    public int generationAt(long timeMs) {
        return startsMs.entrySet().stream()
                .filter(start -> start.getValue() <= timeMs)
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElse(1);
    }

    /** Empty if the record has no listing of that number in that generation. */
    public Optional<Instrument> find(int generation, int instrument) {
        return Optional.ofNullable(byGeneration.floorEntry(generation))
                .map(known -> known.getValue().get(instrument));
    }

    /** Those that had a symbol at some time in a generation. */
    public List<Instrument> holdersOf(String symbol, int generation) {
        return Stream.ofNullable(byGeneration.floorEntry(generation))
                .flatMap(known -> known.getValue().values().stream())
                .filter(then -> then.symbol().equals(symbol))
                .toList();
    }

    /** Whether the rows that a generation has under this instrument's number are its own. */
    public boolean isSameIn(int generation, Instrument today) {
        Integer from = byGeneration.floorKey(generation);
        if (from == null || from.equals(byGeneration.lastKey())) {
            // A listing may be too new for the record, or older than its start.
            return find(generation, today.id()).map(then -> mayBe(then, today)).orElse(true);
        }
        Instrument earliest = today;
        boolean same = false;
        for (Map<Integer, Instrument> known :
                byGeneration.tailMap(from, true).descendingMap().values()) {
            Instrument then = known.get(today.id());
            same = then != null && mayBe(then, earliest);
            earliest = then != null && same ? then : earliest;
        }
        return same;
    }

    /** An instrument's terms never change, and its symbol only when it gives that to a successor. */
    private static boolean mayBe(Instrument earlier, Instrument later) {
        return earlier.equals(later)
                || earlier.withSymbol("RETIRED." + earlier.id()).equals(later);
    }
}
