package io.kestrel.requests;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a part says besides its rows.
 *
 * @param cut the one that begins it, unless what came before was lost
 * @param censuses those that end in it. Each has the time from which it holds by both groups' clocks
 * @param reached by matching group, the time before which nothing of that group's is in any later part
 */
record Summary(
        int format,
        String cluster,
        Part part,
        Position last,
        List<Recorded.Cut> cut,
        List<Recorded.Led> leaders,
        List<Recorded.Counted> censuses,
        List<Reached> reached) {
    static final int FORMAT = 1;
    static final Codec<Summary> CODEC = Codec.of(Summary.class);

    /** In place of a leader's mark. */
    static final long UNKNOWN = -1;

    record Reached(int matchingGroup, long timeMs) {}

    /** The point that the record must reach for nothing to be missing before this part. */
    Recorded.Point goesOnFrom() {
        return cut.isEmpty() ? part.start() : cut.get(0).before();
    }

    /** Whether it has the messages just before a cut. */
    boolean leadsTo(Recorded.Cut next) {
        long id = next.before().id();
        return part.afterId() < id
                && id <= part.lastId()
                && (ledMs(id) == next.ledMs() || (ledMs(id) == UNKNOWN && id == part.lastId()));
    }

    /** Whether it is proved to have every message of another part. */
    boolean holds(Summary other) {
        long id = other.part.lastId();
        if (!part.contains(other.part)) {
            return false;
        } else if (id == part.lastId()) {
            return last.equals(other.last);
        }
        return ledMs(id) == other.ledMs(id) && (ledMs(id) != UNKNOWN || part.afterId() == other.part.afterId());
    }

    /** Whether it has a leader's first entry under an ID where another part has something else. */
    boolean forksFrom(Summary other) {
        return leaders.stream()
                .anyMatch(led -> other.part.contains(Part.spooled(part.life(), led.afterId(), led.afterId() + 1))
                        && !other.leaders.contains(led));
    }

    /** The last ID that it has under a leader, or its start if it has none. */
    long lastIdUnder(long leaderMs) {
        return Stream.concat(leaders.stream().map(Recorded.Led::afterId), Stream.of(part.lastId()))
                .filter(id -> leaderMs != UNKNOWN && ledMs(id) == leaderMs)
                .reduce(part.afterId(), Math::max);
    }

    /** Zero unless it has both a receipt and a result of that group. */
    long reachedMs(int matchingGroup) {
        return reached.stream()
                .filter(one -> one.matchingGroup == matchingGroup)
                .mapToLong(Reached::timeMs)
                .findFirst()
                .orElse(0);
    }

    /** The time of the last {@link Recorded.Led} through an ID, or {@link #UNKNOWN} if the part does not show it. */
    long ledMs(long id) {
        return Stream.concat(
                        cut.stream().map(Recorded.Cut::ledMs),
                        leaders.stream().filter(led -> led.afterId() < id).map(Recorded.Led::timeMs))
                .reduce(UNKNOWN, (earlier, later) -> later);
    }

    /** False if it shows that all its messages were written under earlier leaders than one. */
    boolean mayReach(long leaderMs) {
        long lastLedMs = ledMs(part.lastId());
        return lastLedMs == UNKNOWN
                || lastLedMs >= leaderMs
                || leaders.stream().anyMatch(led -> led.timeMs() == leaderMs);
    }

    /** Whether it is of the life in which a promotion delivers what was between the groups. No leader has marked that life. */
    boolean isInterim() {
        return leaders.isEmpty()
                && cut.stream().anyMatch(first -> first.before().life() != first.life() || first.ledMs() == 0);
    }

    boolean isFounding() {
        return cut.stream().anyMatch(Recorded.Cut::founding);
    }

    long startMs() {
        return cut.isEmpty() ? part.firstMs() : cut.get(0).timeMs();
    }

    /** No file of another cluster or a later release is read, replaced or counted as a copy. */
    static void requireOwn(Path file, int format, String owner, String cluster) throws IOException {
        if (format != FORMAT || !owner.equals(cluster)) {
            throw new IOException(
                    file + (format == FORMAT ? " belongs to cluster " + owner : " has the unknown format " + format));
        }
    }
}
