package io.kestrel.oms;

import io.kestrel.protocol.Codec;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A list of records that only grows, kept encoded in a machine's memory. For what is written and read rarely. Only the
 * fields of version 1 are kept, so that an old log gives the same state under every release.
 */
final class RecordList<T> {
    private final Codec<T> codec;
    private final LongArray starts;
    /** For each record, its length in bytes and then its bytes. */
    private final LongArray words;

    RecordList(Memory memory, Class<T> type) {
        codec = Codec.of(type);
        starts = memory.array(0);
        words = memory.array(0);
    }

    int size() {
        return starts.length();
    }

    long bytes() {
        return (long) Long.BYTES * (starts.length() + words.length());
    }

    /** Returns the record's index. */
    int add(T record) {
        DirectBuffer encoded = codec.encode(record, 1);
        ByteBuffer padded = ByteBuffer.allocate(BitUtil.align(encoded.capacity(), Long.BYTES));
        encoded.getBytes(0, padded, 0, encoded.capacity());
        int index = size();
        int at = words.length();
        starts.grow(index + 1);
        starts.set(index, at);
        words.grow(at + 1 + padded.capacity() / Long.BYTES);
        words.set(at, encoded.capacity());
        while (padded.hasRemaining()) {
            words.set(++at, padded.getLong());
        }
        return index;
    }

    T get(int index) {
        int at = (int) starts.get(index);
        int length = (int) words.get(at);
        ByteBuffer padded = ByteBuffer.allocate(BitUtil.align(length, Long.BYTES));
        while (padded.hasRemaining()) {
            padded.putLong(words.get(++at));
        }
        return codec.decode(new UnsafeBuffer(padded, 0, length));
    }

    /** Up to {@code limit} records from index {@code from}, which may be past the end. */
    List<T> slice(long from, int limit) {
        int first = (int) Math.min(Math.max(from, 0), size());
        return IntStream.range(first, size()).limit(limit).mapToObj(this::get).toList();
    }
}
