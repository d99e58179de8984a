package io.kestrel.simulator.check;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Every message of one stream that any process has sent to any other. An ID that shows a second content fails. */
public final class StreamRecord {
    private final String name;
    private final Long2ObjectHashMap<DirectBuffer> messages = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Position> positions = new Long2ObjectHashMap<>();
    private long lastId;
    private long highestId;
    final SendersTimes sendersTimes = new SendersTimes();

    StreamRecord(String name) {
        this.name = name;
        positions.put(0, Position.START);
    }

    public long lastId() {
        return lastId;
    }

    /** The highest ID that anyone has shown, also by sending only some of the messages up to it. */
    public long highestId() {
        return highestId;
    }

    /** Decodes the whole stream, which must have no gap. */
    public <T> List<T> decode(Function<Reader, T> decoder) {
        List<T> decoded = new ArrayList<>();
        for (long id = 1; id <= lastId; id++) {
            DirectBuffer message = messages.get(id);
            if (message == null) {
                throw new Violation(Rule.ONE_CONTENT_AN_ID, name + " skips ID " + id);
            }
            decoded.add(decoder.apply(new Reader().wrap(message)));
        }
        return decoded;
    }

    /** Decodes what was sent so far. A peer may fetch later messages before the earlier ones are published. */
    public <T> List<T> decodeSeen(Function<Reader, T> decoder) {
        return LongStream.rangeClosed(1, lastId)
                .filter(messages::containsKey)
                .mapToObj(id -> decoder.apply(new Reader().wrap(messages.get(id))))
                .toList();
    }

    /** For a group that is recovered without these messages. */
    public void forgetAfter(long id) {
        for (; highestId > id; highestId--) {
            messages.remove(highestId);
            positions.remove(highestId);
        }
        lastId = Math.min(lastId, id);
    }

    /** Checks a position that some process claims, such as its tail, against all other claims for that ID. */
    public void see(String witness, Position position) {
        highestId = Math.max(highestId, position.id());
        Position known = positions.get(position.id());
        if (known == null) {
            positions.put(position.id(), position);
        } else if (!known.equals(position)) {
            throw new Violation(
                    Rule.ONE_CONTENT_AN_ID, witness + " has " + name + " at " + position + ", not " + known);
        }
    }

    public void see(String witness, Block block) {
        if (!block.isIntact()) {
            throw new Violation(Rule.ONE_CONTENT_AN_ID, witness + " sent damaged " + name + " after " + block.after());
        }
        see(witness, block.after());
        see(witness, block.last());
        DirectBuffer bytes = Writer.copyOf(block.messages());
        int at = 0;
        for (long id = block.after().id() + 1; id <= block.last().id(); id++) {
            int length = bytes.getByte(at) & 0xFF;
            DirectBuffer message = new UnsafeBuffer(bytes, at + 1, length);
            DirectBuffer known = messages.put(id, message);
            if (known != null && !known.equals(message)) {
                throw new Violation(
                        Rule.ONE_CONTENT_AN_ID, witness + " sent a second content for " + name + " ID " + id);
            }
            at += 1 + length;
        }
        lastId = block.count() == 0 ? lastId : Math.max(lastId, block.last().id());
    }
}
