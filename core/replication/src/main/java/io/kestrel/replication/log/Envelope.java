package io.kestrel.replication.log;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A stored record: checksum, length, format version, then the fields. */
public final class Envelope<T> {
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private final Codec<T> codec;
    private final int format;

    public Envelope(Class<T> type) {
        this(type, 1);
    }

    /** It reads the earlier formats too. Raise the number when a release that passed over a new field would go wrong. */
    public Envelope(Class<T> type, int format) {
        codec = Codec.of(type);
        this.format = format;
    }

    public DirectBuffer seal(T value) {
        return seal(value, new Writer());
    }

    /** Seals into memory that is used again. The result is valid until then. */
    public DirectBuffer seal(T value, Writer out) {
        return seal(value, out, Integer.MAX_VALUE);
    }

    /** Leaves out the fields that came after a version. */
    public DirectBuffer seal(T value, Writer out, int version) {
        out.clear();
        for (int i = 0; i < PREFIX_BYTES; i++) {
            out.u8(0);
        }
        UnsafeBuffer sealed =
                new UnsafeBuffer(codec.write(value, out.u8(format), version).view());
        sealed.putInt(Integer.BYTES, sealed.capacity() - PREFIX_BYTES);
        sealed.putInt(0, Checksum.extend(0, sealed, Integer.BYTES, sealed.capacity() - Integer.BYTES));
        return sealed;
    }

    public void write(T value, Disk.File file, long position) throws IOException {
        write(value, new Writer(), file, position);
    }

    public void write(T value, Writer scratch, Disk.File file, long position) throws IOException {
        DirectBuffer sealed = seal(value, scratch);
        file.write(position, ByteBuffer.wrap(sealed.byteArray(), sealed.wrapAdjustment(), sealed.capacity()));
    }

    /** The record at {@code offset}, or null if it is missing, torn or damaged. */
    public @Nullable T open(DirectBuffer bytes, int offset) {
        int room = bytes.capacity() - offset - PREFIX_BYTES;
        int length = room > 0 ? bytes.getInt(offset + Integer.BYTES) : 0;
        if (length <= 0
                || length > room
                || bytes.getInt(offset) != Checksum.extend(0, bytes, offset + Integer.BYTES, Integer.BYTES + length)) {
            return null;
        }
        Reader in = new Reader().wrap(bytes, offset + PREFIX_BYTES, length);
        int version = in.u8();
        if (version < 1 || version > format) {
            throw new IllegalStateException(
                    "the data has format " + version + ", and this release reads format " + format);
        }
        return codec.read(in);
    }

    /** Like {@link #open}, from at most {@code maxBytes} of a file. */
    public @Nullable T read(Disk.File file, long position, int maxBytes) throws IOException {
        return read(file, position, ByteBuffer.allocate(maxBytes));
    }

    /** Reads into a cleared buffer, of which the record's buffers are views. */
    public @Nullable T read(Disk.File file, long position, ByteBuffer bytes) throws IOException {
        file.read(position, bytes);
        return open(new UnsafeBuffer(bytes, 0, bytes.position()), 0);
    }

    /** Reads the next record of a snapshot, whose bytes have already been checked. */
    public T read(InputStream in) throws IOException {
        byte[] prefix = in.readNBytes(PREFIX_BYTES);
        int length = new UnsafeBuffer(prefix).getInt(Integer.BYTES);
        byte[] sealed = Arrays.copyOf(prefix, PREFIX_BYTES + length);
        in.readNBytes(sealed, PREFIX_BYTES, length);
        return requireNonNull(open(new UnsafeBuffer(sealed), 0), "a record in a snapshot is damaged");
    }
}
