package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import org.agrona.DirectBuffer;

/** The end of one output stream. Appending never waits and never fails. */
public interface Outbox {
    /** Starts the next message. Write at most {@link Writer#MAX_MESSAGE_BYTES}, then call {@link #end}. */
    Writer begin();

    void end();

    /** Appends so many messages, each behind its length byte. */
    default void append(DirectBuffer messages, int count) {
        for (int at = 0, left = count; left > 0; left--) {
            int length = messages.getByte(at) & 0xFF;
            begin().bytes(messages, at + 1, length);
            end();
            at += 1 + length;
        }
    }

    /** Appends a copy of another stream's messages, which must start at {@link #last}. */
    void append(Block block);

    long lastId();

    Position last();

    Position trimmed();
}
