package io.kestrel.requests;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.real.cores.Writeback;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Position;
import io.kestrel.requests.parquet.DamagedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The file of a part that is not yet sealed: its blocks as they came. Each has the stream's running checksum, so what follows a torn
 * write is never taken for a block, and is simply written over.
 *
 * <p>Its first byte is set when it is first synced, which is after all earlier spools. Until then nobody has relied on it.
 */
final class Spool implements Closeable {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final int FIRST_FRAME = 1;

    record Header(int format, String cluster, long life, Position after) {
        static final Codec<Header> CODEC = Codec.of(Header.class);
    }

    final Path file;
    final Header header;

    /** As it was found. */
    final boolean wasSynced;

    private final FileChannel channel;
    private Position last;
    private boolean synced;
    private long unsyncedBytes;
    private long unsyncedSinceNs;

    private Spool(Path file, Header header, Position last, long bytes, boolean wasSynced) throws IOException {
        this.file = file;
        this.wasSynced = wasSynced;
        channel = FileChannel.open(file, StandardOpenOption.WRITE).position(bytes);
        this.header = header;
        this.last = last;
    }

    static Spool create(Path shelf, String cluster, long life, Position after) throws IOException {
        var header = new Header(Summary.FORMAT, cluster, life, after);
        Path file = Part.spooled(life, after.id(), after.id()).fileIn(shelf, PartTable.REQUESTS);
        var spool = new Spool(PrivateFiles.file(file), header, after, FIRST_FRAME, false);
        DirectBuffer bytes = Header.CODEC.encode(header);
        spool.write(bytes, Checksum.extend(0, bytes));
        return spool;
    }

    /** Goes on after the last sound block. */
    static Spool open(Path file, String cluster) throws IOException {
        try (Mapped mapped = new Mapped(file, cluster)) {
            Position last = mapped.visit(Long.MAX_VALUE, offset -> {});
            return new Spool(file, mapped.header, last, mapped.end, mapped.bytes.getByte(0) != 0);
        }
    }

    /** Whether a spool's file has all that this one has. */
    boolean isPrefixOf(Path other) throws IOException {
        try (Mapped mapped = new Mapped(other, header.cluster)) {
            int[] checksum = {mapped.header.after.checksum()};
            Position reached = mapped.visit(
                    last.id(),
                    at -> checksum[0] =
                            Checksum.extend(checksum[0], mapped.bytes, at, 1 + (mapped.bytes.getByte(at) & 0xFF)));
            return mapped.header.equals(header) && last.equals(new Position(reached.id(), checksum[0]));
        }
    }

    Part part() {
        return Part.spooled(header.life, header.after.id(), last.id());
    }

    Position last() {
        return last;
    }

    void append(Block block) throws IOException {
        write(block.messages(), block.last().checksum());
        last = block.last();
        unsyncedSinceNs = unsyncedBytes == 0 ? System.nanoTime() : unsyncedSinceNs;
        unsyncedBytes += block.messages().capacity();
    }

    long unsyncedBytes() {
        return unsyncedBytes;
    }

    /** The age of its oldest unsynced block, or zero. */
    long unsyncedNs() {
        return unsyncedBytes == 0 ? 0 : System.nanoTime() - unsyncedSinceNs;
    }

    void sync() throws IOException {
        Writeback.inSteps(file, channel.position() - unsyncedBytes, channel.position());
        if (!synced) {
            channel.write(ByteBuffer.wrap(new byte[] {-1}), 0);
            channel.force(false);
            Shelf.sync(requireNonNull(file.getParent()));
        } else if (unsyncedBytes > 0) {
            channel.force(false);
        }
        synced = true;
        unsyncedBytes = 0;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void write(DirectBuffer bytes, int checksum) throws IOException {
        ByteBuffer[] frame = {
            ByteBuffer.allocate(HEAD_BYTES)
                    .putInt(bytes.capacity())
                    .putInt(checksum)
                    .flip(),
            ByteBuffer.wrap(bytes.byteArray(), bytes.wrapAdjustment(), bytes.capacity())
        };
        while (frame[1].hasRemaining()) {
            channel.write(frame);
        }
    }

    /** A spool for reading, which takes no heap. */
    static final class Mapped implements Closeable {
        final DirectBuffer bytes;
        final Header header;
        private final MappedByteBuffer mapping;
        private int end = FIRST_FRAME;

        Mapped(Path file, String cluster) throws IOException {
            try (FileChannel channel = FileChannel.open(file)) {
                mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, Math.min(channel.size(), Integer.MAX_VALUE));
            }
            bytes = new UnsafeBuffer(mapping);
            try {
                if (!nextFrame(0)) {
                    throw new DamagedException(file);
                }
                int start = FIRST_FRAME + HEAD_BYTES;
                header = Header.CODEC.decode(new UnsafeBuffer(bytes, start, end - start));
                Summary.requireOwn(file, header.format, header.cluster, cluster);
            } catch (IOException e) {
                close();
                throw e;
            }
        }

        /** Gives the offset of each sound message's length, through an ID at most. Returns where it has stopped. Call it once. */
        Position visit(long lastId, IntConsumer visitor) {
            long id = header.after.id();
            int checksum = header.after.checksum();
            for (int frame = end; id < lastId && nextFrame(checksum); frame = end) {
                checksum = bytes.getInt(frame + Integer.BYTES, ByteOrder.BIG_ENDIAN);
                for (int at = frame + HEAD_BYTES; at < end && id < lastId; at += 1 + (bytes.getByte(at) & 0xFF), id++) {
                    visitor.accept(at);
                }
            }
            return new Position(id, checksum);
        }

        private boolean nextFrame(int checksum) {
            int start = end + HEAD_BYTES;
            int length = start > bytes.capacity() ? 0 : bytes.getInt(end, ByteOrder.BIG_ENDIAN);
            boolean sound = length > 0
                    && length <= bytes.capacity() - start
                    && Checksum.extend(checksum, bytes, start, length)
                            == bytes.getInt(end + Integer.BYTES, ByteOrder.BIG_ENDIAN);
            end = sound ? start + length : end;
            return sound;
        }

        @Override
        public void close() {
            IoUtil.unmap(mapping);
        }
    }
}
