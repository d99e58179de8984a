package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;

/** The end of one output stream. Appending never waits and never fails. */
public interface Outbox {
    /** Starts the next message. Write at most {@link Writer#MAX_MESSAGE_BYTES}, then call {@link #end}. */
    Writer begin();

    void end();

    /** Appends a copy of another stream's messages, which must start at {@link #last}. */
    void append(Block block);

    long lastId();

    Position last();

    Position trimmed();
}
