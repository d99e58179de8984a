package io.kestrel.kafka;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * One message as a Kafka record. The value is a format byte, the previous ID and checksum, this ID and checksum, and
 * then the message with its length byte. Numbers are big-endian.
 */
record Entry(long offset, Position after, Position last, DirectBuffer message) {
    private static final byte FORMAT = 1;
    private static final int HEAD_BYTES = 1 + 2 * (Long.BYTES + Integer.BYTES);

    /** Gives the value of each of the block's messages, in order. */
    static void encode(Block block, Consumer<byte[]> values) {
        DirectBuffer messages = block.messages();
        long id = block.after().id();
        int checksum = block.after().checksum();
        for (int at = 0; at < messages.capacity(); ) {
            int length = 1 + (messages.getByte(at) & 0xFF);
            ByteBuffer value = ByteBuffer.allocate(HEAD_BYTES + length);
            value.put(FORMAT).putLong(id).putInt(checksum);
            checksum = Checksum.extend(checksum, messages, at, length);
            byte[] bytes = value.putLong(++id).putInt(checksum).array();
            messages.getBytes(at, bytes, HEAD_BYTES, length);
            values.accept(bytes);
            at += length;
        }
    }

    /** Null for a record that some other program wrote. Passing it over is safe, because the chain is checked. */
    static @Nullable Entry decode(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        if (record.value() == null || record.value().remaining() <= HEAD_BYTES) {
            return null;
        }
        ByteBuffer value = record.value().slice();
        byte format = value.get();
        Position after = new Position(value.getLong(), value.getInt());
        Position last = new Position(value.getLong(), value.getInt());
        DirectBuffer message = new UnsafeBuffer(value, HEAD_BYTES, value.remaining());
        boolean ours = format == FORMAT && last.id() == after.id() + 1 && new Block(after, last, message).isIntact();
        return ours ? new Entry(record.offset(), after, last, message) : null;
    }

    /** IDs skip nothing and offsets may, so a later message is at this offset or beyond. */
    long earliestOffsetOf(long id) {
        return offset + id - last.id();
    }
}
