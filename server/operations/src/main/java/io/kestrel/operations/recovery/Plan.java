package io.kestrel.operations.recovery;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Block;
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
 * @param folders those of order management and matching that were read, on any host
 * @param claims broker keys whose accounts stay closed to trade keys, although the backup may not know it
 * @param readsStandby the ledgers get the lost rows that the standby site's has, so that both sites give the same statements
 * @param recordUnproved stored by 0.6.0, and unused
 * @param recordEnds likewise
 * @param cutoff which of the earlier trades and changes count; empty if nothing is lost
 * @param closedMs statements may have been given for the days before this, so the restored date starts no earlier
 * @param unreadLedgers those that were named lost, or had no database
 * @param marks what follows the backup in a stream that goes on unbroken: closings of days, and the like
 * @param lastTimeMs the latest date that anything shows, for the floor of shared accounts' IDs. It may be a guess, so unlike a closing it
 *     must not become the restored date, which would then pass for sure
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
        @Since(7) long closedMs,
        @Since(8) List<String> unreadLedgers,
        @Since(8) List<Messages> marks,
        @Since(8) long lastTimeMs) {
    /** An earlier release would not look at the folders and ledgers that the plan has not read. */
    private static final int FORMAT = 3;

    /** The last ID that the backup or a ledger has of a stream. */
    public record RecordEnd(String stream, long id) {}

    /** A node's data folder, with a number that changes whenever the node starts. */
    public record Folder(String node, long runs, @Since(8) long generation) {}

    public record Messages(String stream, Block block) {}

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

    /** In their order. */
    List<Block> marksOf(String stream) {
        return marks.stream()
                .filter(some -> some.stream.equals(stream))
                .map(Messages::block)
                .toList();
    }

    boolean hasRead(String node) {
        return folders.stream().anyMatch(folder -> folder.node.equals(node));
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
