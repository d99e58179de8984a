package io.kestrel.operations.recovery;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * All that a restore decides, so that every host writes the same state.
 *
 * @param backupTimeMs with {@code cluster}: which backup this is for
 * @param tails of the published streams; any other starts afresh in the generation's own range of IDs
 * @param revoked keys that stay revoked, although the backup may not know it
 * @param timeMs when all that it rests on had been read
 * @param busTails where the bus's streams ended then
 * @param folders those of order management and matching on the machine that planned
 * @param claims broker keys whose accounts stay closed to trade keys, although the backup may not know it
 * @param readsStandby the ledgers get the lost rows that the standby site's has, so that both sites give the same statements
 * @param recordUnproved stored by 0.6.0, and unused
 * @param recordEnds likewise
 * @param cutoff which of the earlier trades and changes count; empty if nothing is lost
 * @param closedMs statements may have been given for the days before this, so the restored date starts no earlier
 */
public record Plan(
        String cluster,
        long backupTimeMs,
        long generation,
        boolean busLost,
        List<Tail> tails,
        @Since(2) List<Identity> revoked,
        @Since(4) long timeMs,
        @Since(4) List<Tail> busTails,
        @Since(4) List<Folder> folders,
        @Since(6) List<Identity> claims,
        @Since(6) boolean readsStandby,
        @Since(6) boolean recordUnproved,
        @Since(6) List<RecordEnd> recordEnds,
        @Since(7) List<Cutoff.Range> cutoff,
        @Since(7) long closedMs) {
    /** A release that passed over the cutoff would restore its host differently. */
    private static final int FORMAT = 2;

    /** The last ID that the backup or a ledger has of a stream. */
    public record RecordEnd(String stream, long id) {}

    /** A node's data folder, with a number that changes whenever the node starts. */
    public record Folder(String node, long runs) {}

    /** What a stream's next message follows. */
    public record Tail(String stream, Position position) {}

    public static Plan read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException("there is no plan at " + file);
        }
        return RecordFile.read(file, Plan.class, FORMAT);
    }

    public void write(Path file) throws IOException {
        RecordFile.write(file, Plan.class, FORMAT, this);
    }

    /** Only then do published IDs move to the generation's range. */
    public boolean losesData() {
        return tails.stream().allMatch(tail -> tail.position.id() == Generations.start(generation));
    }

    /** The restored stream's next message follows this. */
    Position startOf(String stream) {
        return tails.stream()
                .filter(tail -> tail.stream.equals(stream))
                .map(Tail::position)
                .findFirst()
                .orElse(new Position(Generations.start(generation), 0));
    }
}
