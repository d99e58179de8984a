package io.kestrel.requests;

import io.kestrel.protocol.Recorded.Point;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The messages after one ID through another, as a shelf has them: sealed in Parquet, or still in a spool. Its files' names say all of this.
 *
 * @param firstMs with {@code lastMs}: no row has an earlier or a later time
 */
public record Part(long life, long afterId, long lastId, boolean sealed, long firstMs, long lastMs) {
    static final String SPOOL = ".spool";
    private static final long DAY_MS = 86_400_000;

    static Part spooled(long life, long afterId, long lastId) {
        return new Part(life, afterId, lastId, false, 0, Long.MAX_VALUE);
    }

    /** The part that has this file of requests. */
    static Optional<Part> ofFile(Path file) {
        String name = file.getFileName().toString();
        if (!name.matches("[0-9]{1,18}(-[0-9]{1,18}){4}\\.requests\\.parquet")) {
            return Optional.empty();
        }
        long[] said = Stream.of(name.split("[-.]", -1))
                .limit(5)
                .mapToLong(Long::parseLong)
                .toArray();
        return Optional.of(new Part(said[2], said[3], said[4], true, said[0], said[1]));
    }

    static Optional<Point> startOfSpool(Path file) {
        String name = file.getFileName().toString();
        return Optional.of(name.split("[-.]", -1))
                .filter(said -> name.matches("[0-9]{1,18}-[0-9]{1,18}\\" + SPOOL))
                .map(said -> new Point(Long.parseLong(said[0]), Long.parseLong(said[1])));
    }

    public Point start() {
        return new Point(life, afterId);
    }

    public Point end() {
        return new Point(life, lastId);
    }

    boolean contains(Part other) {
        return life == other.life && afterId <= other.afterId && other.lastId <= lastId;
    }

    boolean overlaps(Part other) {
        return life == other.life && afterId < other.lastId && other.afterId < lastId;
    }

    /** One that begins at a trim point may have no message with a time. It is filed under 1970, and its times say nothing. */
    boolean isDated() {
        return lastMs > 0;
    }

    /** A spool has both tables. */
    Path fileIn(Path shelf, PartTable table) {
        return sealed
                ? shelf.resolve(LocalDate.ofEpochDay(lastMs / DAY_MS).toString())
                        .resolve(firstMs + "-" + lastMs + "-" + life + "-" + afterId + "-" + lastId + table.suffix())
                : shelf.resolve(life + "-" + afterId + SPOOL);
    }
}
