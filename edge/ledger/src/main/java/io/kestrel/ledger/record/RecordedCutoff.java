package io.kestrel.ledger.record;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link Cutoff} as it is read from the opening of its generation, which is dated {@code timeMs}. */
public record RecordedCutoff(int generation, long timeMs, Cutoff cutoff) {
    /** Empty if the generation has none, or the source lacks any of it. */
    public static Optional<RecordedCutoff> read(RecordSource record, int generation) {
        long startId = Generations.start(generation);
        List<Change> first = changes(record, startId, 1);
        int count = linesAfter(first);
        List<Change> lines = changes(record, startId + 1, count);
        if (count == 0 || lines.size() < count) {
            return Optional.empty();
        }
        List<Cutoff.Range> ranges =
                lines.stream().map(line -> Cutoff.Range.parse(line.event())).toList();
        return Optional.of(new RecordedCutoff(generation, first.get(0).timeMs(), new Cutoff(ranges)));
    }

    /** Whether a source has the start of a generation's opening, with a cutoff or without. */
    public static boolean hasOpening(RecordSource record, int generation) {
        return changes(record, Generations.start(generation), 1).stream()
                .anyMatch(first -> first.event() instanceof Change.OpeningStarted);
    }

    /** Whether a source has posted beyond the place of a generation's cutoff. */
    public static boolean isPastIn(RecordSource record, int generation) {
        long startId = Generations.start(generation);
        return record.lastId(Cutoff.STREAM) > startId + linesAfter(changes(record, startId, 1));
    }

    /** A group that the restore did not know has no past, even if a ledger returns with rows of an earlier group of that number. */
    Stream<Cutoff.Range> rangesOf(String stream) {
        return Streams.source(stream) <= omsGroups()
                ? cutoff.ranges().stream().filter(range -> range.stream().equals(stream))
                : Stream.of(Cutoff.Kind.EMPTY, Cutoff.Kind.UNDONE)
                        .map(kind -> new Cutoff.Range(stream, 0, Generations.start(generation), kind));
    }

    /** How many order-management groups the restore knew of. */
    public int omsGroups() {
        return cutoff.ranges().stream()
                .mapToInt(range -> Streams.source(range.stream()))
                .max()
                .orElseThrow();
    }

    /** The same, or more if a source has earlier rows of further groups, up to so many. */
    public int omsGroupsBefore(RecordSource record, int mostGroups) {
        long startId = Generations.start(generation);
        return IntStream.rangeClosed(omsGroups() + 1, mostGroups)
                .filter(group -> hasRowsBefore(record, Streams.changes(group), startId))
                .max()
                .orElse(omsGroups());
    }

    private static boolean hasRowsBefore(RecordSource record, String stream, long lastId) {
        Piece piece = record.read(stream, 0);
        while (piece instanceof Piece.Missing missing && missing.gap().to().id() < lastId) {
            piece = record.read(stream, missing.gap().to().id());
        }
        return piece instanceof Piece.Held;
    }

    private static int linesAfter(List<Change> first) {
        return !first.isEmpty() && first.get(0).event() instanceof Change.OpeningStarted started
                ? started.cutoffLines()
                : 0;
    }

    private static List<Change> changes(RecordSource record, long afterId, int count) {
        List<Change> changes = new ArrayList<>();
        var message = new Reader();
        record.forEach(Cutoff.STREAM, afterId, afterId + count, block -> {
            for (Reader all = new Reader().wrap(block.messages()); all.nextMessage(message); ) {
                changes.add(Change.CODEC.read(message));
            }
        });
        return changes;
    }
}
