package io.kestrel.ledger.files;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads what a {@link Sealer} wrote: bytes, and then a trailer that says what they are. Each page has a checksum, so a few bytes
 * can be read and trusted without the rest. For one thread.
 */
public final class SealedFile implements AutoCloseable {
    static final int PAGE_BYTES = 4096;
    static final int DATA_BYTES = PAGE_BYTES - Integer.BYTES;
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    /** Ends the file, behind the trailer's offset. Its last byte is the version of the format. */
    static final long FORMAT = 0x014C52545345_4BL;

    static final int END_BYTES = 2 * Long.BYTES;

    private final Path path;
    private final FileChannel channel;
    private final long length;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private byte[] window = new byte[2 * PAGE_BYTES];
    private long windowStart;
    private long windowEnd;

    public SealedFile(Path path) throws IOException {
        this.path = path;
        channel = FileChannel.open(path);
        long size = channel.size();
        length = size - (size + PAGE_BYTES - 1) / PAGE_BYTES * Integer.BYTES;
    }

    long length() {
        return length;
    }

    public <T> T trailer(Codec<T> codec) throws IOException {
        DirectBuffer end = read(length - END_BYTES, END_BYTES);
        long start = end.getLong(0, ORDER);
        if (end.getLong(Long.BYTES, ORDER) != FORMAT) {
            throw new IOException(path + " is cut short, or of a format that this release does not know");
        }
        return decode(codec, start, (int) (length - END_BYTES - start));
    }

    public <T> T decode(Codec<T> codec, long offset, int count) throws IOException {
        try {
            return codec.decode(Writer.copyOf(read(offset, count)));
        } catch (MalformedException e) {
            throw new IOException(path + " cannot be understood: " + e.getMessage(), e);
        }
    }

    /** The bytes are valid until the next call. */
    public DirectBuffer read(long offset, int count) throws IOException {
        if (offset < 0 || count < 0 || offset + count > length) {
            throw new IOException(path + " is cut short");
        }
        if (offset < windowStart || offset + count > windowEnd) {
            load(offset / DATA_BYTES, (offset + count + DATA_BYTES - 1) / DATA_BYTES);
        }
        view.wrap(window, (int) (offset - windowStart), count);
        return view;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void load(long firstPage, long endPage) throws IOException {
        int pages = (int) (endPage - firstPage);
        int data = (int) (Math.min(length, endPage * DATA_BYTES) - firstPage * DATA_BYTES);
        if (window.length < pages * PAGE_BYTES) {
            window = new byte[pages * PAGE_BYTES];
        }
        windowEnd = 0;
        for (var stored = ByteBuffer.wrap(window, 0, data + pages * Integer.BYTES); stored.hasRemaining(); ) {
            if (channel.read(stored, firstPage * PAGE_BYTES + stored.position()) < 0) {
                throw new IOException(path + " is cut short");
            }
        }
        view.wrap(window);
        for (int page = 0; page < pages; page++) {
            int count = Math.min(DATA_BYTES, data - page * DATA_BYTES);
            int at = page * PAGE_BYTES;
            if (checksum(firstPage + page, view, at, count) != view.getInt(at + count, ORDER)) {
                throw new IOException(path + " is damaged near byte " + (firstPage + page) * PAGE_BYTES);
            }
            System.arraycopy(window, at, window, page * DATA_BYTES, count);
        }
        windowStart = firstPage * DATA_BYTES;
        windowEnd = windowStart + data;
    }

    /** It covers the page's number, so a page that was written to the wrong place fails too. */
    static int checksum(long page, DirectBuffer bytes, int offset, int count) {
        return Checksum.extend((int) page + 1, bytes, offset, count);
    }
}
