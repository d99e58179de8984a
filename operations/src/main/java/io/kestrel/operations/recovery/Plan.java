package io.kestrel.operations.recovery;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * All that a restore decides, so that every host writes the same state.
 *
 * @param backupTimeMs with {@code cluster}: which backup this is for
 * @param tails the bus's tails; a stream without one starts afresh in the generation's own range of IDs
 */
public record Plan(String cluster, long backupTimeMs, long generation, boolean busLost, List<Tail> tails) {
    /** Where the bus ends. */
    public record Tail(String stream, Position position) {}

    public static Plan read(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException("there is no plan at " + file);
        }
        return RecordFile.read(file, Plan.class);
    }

    public void write(Path file) throws IOException {
        RecordFile.write(file, Plan.class, this);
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
