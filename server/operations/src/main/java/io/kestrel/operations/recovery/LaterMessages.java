package io.kestrel.operations.recovery;

import io.kestrel.protocol.Block;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Something that has outlived a backup or a survivor, and may hold what those lack. */
interface LaterMessages {
    /** Visits the messages after one ID, through another. Returns the ranges that it had to pass over, apart from jumps. */
    List<String> read(String stream, long afterId, long lastId, Consumer<Block> visitor) throws IOException;
}
