package io.kestrel.client;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Trade;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One message of a stream.
 *
 * @param checksum the stream's running checksum through this message
 * @param body without its length byte
 */
public record Message(long id, int checksum, DirectBuffer body) {
    /** The messages of a block, as views of its bytes. */
    public static List<Message> allOf(Block block) {
        List<Message> messages = new ArrayList<>();
        DirectBuffer bytes = block.messages();
        long id = block.after().id();
        int checksum = block.after().checksum();
        for (int at = 0; at < bytes.capacity(); ) {
            int length = bytes.getByte(at) & 0xFF;
            checksum = Checksum.extend(checksum, bytes, at, 1 + length);
            messages.add(new Message(++id, checksum, new UnsafeBuffer(bytes, at + 1, length)));
            at += 1 + length;
        }
        return messages;
    }

    public long prevId() {
        return id - 1;
    }

    /** What a consumer stores with this message's effects, to resume after it. */
    public Position position() {
        return new Position(id, checksum);
    }

    /** For a message of a trades stream. */
    public Trade trade() {
        return new Trade().read(new Reader().wrap(body));
    }

    /** For a message of a changes stream. */
    public Change change() {
        return Change.CODEC.decode(body);
    }

    /** For a message of a results stream. */
    public Result result() {
        return new Result().read(new Reader().wrap(body));
    }
}
