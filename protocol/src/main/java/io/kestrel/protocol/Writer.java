package io.kestrel.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes what {@link Reader} reads, into an array that grows as needed. */
public final class Writer {
    /** The longest message between {@link #beginMessage} and {@link #endMessage}. */
    public static final int MAX_MESSAGE_BYTES = 255;

    private static final int MAX_VARINT_BYTES = 10;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final UnsafeBuffer view = new UnsafeBuffer();
    private byte[] bytes;
    private int length;
    private int messageStart;

    public Writer() {
        this(256);
    }

    public Writer(int capacity) {
        bytes = new byte[capacity];
    }

    public Writer clear() {
        length = 0;
        return this;
    }

    public int length() {
        return length;
    }

    /** What has been written. The view is reused, and valid until the next write. */
    public DirectBuffer view() {
        view.wrap(bytes, 0, length);
        return view;
    }

    public Writer u8(int value) {
        reserve(1);
        bytes[length++] = (byte) value;
        return this;
    }

    public Writer varint(long value) {
        reserve(MAX_VARINT_BYTES);
        if (value >>> Varints.BITS == 0) {
            length = Varints.put(bytes, length, (int) value);
        } else {
            varintByBytes(value);
        }
        return this;
    }

    private void varintByBytes(long value) {
        byte[] to = bytes;
        int at = length;
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            to[at++] = (byte) (value | 0x80);
        }
        to[at] = (byte) value;
        length = at + 1;
    }

    /** For a few bytes of a reader's buffer, which are quicker to copy a word at a time. */
    public Writer bytes(Reader from, int offset, int count) {
        DirectBuffer source = from.buffer();
        if (count > 2 * Long.BYTES || offset > source.capacity() - 2 * Long.BYTES) {
            return bytes(source, offset, count);
        }
        reserve(2 * Long.BYTES);
        WORDS.set(bytes, length, source.getLong(offset));
        WORDS.set(bytes, length + Long.BYTES, source.getLong(offset + Long.BYTES));
        length += count;
        return this;
    }

    public Writer bytes(DirectBuffer from, int offset, int count) {
        reserve(count);
        from.getBytes(offset, bytes, length, count);
        length += count;
        return this;
    }

    public Writer bytes(DirectBuffer from) {
        return bytes(from, 0, from.capacity());
    }

    /** Starts a message that is prefixed with its length in one byte. */
    public Writer beginMessage() {
        messageStart = length;
        return u8(0);
    }

    public void endMessage() {
        int size = length - messageStart - 1;
        if (size > MAX_MESSAGE_BYTES) {
            throw new IllegalStateException("a message of " + size + " bytes is too long");
        }
        bytes[messageStart] = (byte) size;
    }

    /** A copy that outlives a frame or a view. */
    public static DirectBuffer copyOf(DirectBuffer buffer) {
        byte[] copy = new byte[buffer.capacity()];
        buffer.getBytes(0, copy);
        return new UnsafeBuffer(copy);
    }

    private void reserve(int count) {
        if (bytes.length - length < count) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
    }
}
