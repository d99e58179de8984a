package io.kestrel.operations.recovery;

import io.kestrel.protocol.Position;
import java.util.List;

/** What a backup holds. It is written last, so a folder without one is no backup. */
public record Manifest(
        String cluster, long generation, long timeMs, List<String> groups, List<Published> streams, List<Part> parts) {
    /** A stream that goes to the bus. The backup has its messages after {@code after}: all that some consumer lacked. */
    public record Published(String name, Position after, Position last, List<String> consumers) {}

    /** One file. */
    public record Part(String name, long bytes, long crc) {}
}
