package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Checksum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a process remembers of a file that it has written or read whole, so that it can still read it around later damage.
 * The file's cells are dealt into columns, and any one bad cell of each column can be worked out from the others.
 */
final class Parity {
    static final int CELL_BYTES = 16 << 10;
    static final int COLUMNS = 64;

    private final List<UnsafeBuffer> columns = new ArrayList<>();
    private final IntArrayList checksums = new IntArrayList();
    private long size;
    private int lastInt;
    private boolean foundDamage;

    /** One that further bytes can be added to, while this stays as it is. */
    Parity copy() {
        Parity copy = new Parity();
        columns.forEach(
                column -> copy.columns.add(new UnsafeBuffer(column.byteArray().clone())));
        copy.checksums.addAll(checksums);
        copy.size = size;
        copy.lastInt = lastInt;
        copy.foundDamage = foundDamage;
        return copy;
    }

    long size() {
        return size;
    }

    /** The last four bytes, which in a snapshot are a checksum of the rest. */
    int lastInt() {
        return lastInt;
    }

    /** Takes in the file's next bytes, and leaves the buffer as it is. */
    void add(ByteBuffer next) {
        DirectBuffer bytes = new UnsafeBuffer(next, next.position(), next.remaining());
        for (int at = 0; at < bytes.capacity(); ) {
            int cell = (int) (size / CELL_BYTES);
            int inCell = (int) (size % CELL_BYTES);
            int length = Math.min(bytes.capacity() - at, CELL_BYTES - inCell);
            if (inCell == 0) {
                checksums.addInt(0);
                if (cell < COLUMNS) {
                    columns.add(new UnsafeBuffer(new byte[CELL_BYTES]));
                }
            }
            checksums.setInt(cell, Checksum.extend(checksums.getInt(cell), bytes, at, length));
            xor(columns.get(cell % COLUMNS), inCell, new UnsafeBuffer(bytes, at, length));
            at += length;
            size += length;
        }
        for (int at = Math.max(0, bytes.capacity() - Integer.BYTES); at < bytes.capacity(); at++) {
            lastInt = lastInt << Byte.SIZE | (bytes.getByte(at) & 0xFF);
        }
    }

    boolean hasFoundDamage() {
        return foundDamage;
    }

    /** The bytes that were added at an offset. They are fewer only at the end. */
    DirectBuffer read(Disk.File file, long offset, int mostBytes) throws SnapshotFile.DamagedException {
        UnsafeBuffer piece = new UnsafeBuffer(new byte[(int) Math.max(0, Math.min(mostBytes, size - offset))]);
        for (int at = 0; at < piece.capacity(); ) {
            int inCell = (int) ((offset + at) % CELL_BYTES);
            int length = Math.min(piece.capacity() - at, CELL_BYTES - inCell);
            piece.putBytes(at, readOrRebuild(file, (int) ((offset + at) / CELL_BYTES)), inCell, length);
            at += length;
        }
        return piece;
    }

    private DirectBuffer readOrRebuild(Disk.File file, int cell) throws SnapshotFile.DamagedException {
        try {
            return readCell(file, cell);
        } catch (SnapshotFile.DamagedException e) {
            foundDamage = true;
        }
        UnsafeBuffer rebuilt =
                new UnsafeBuffer(columns.get(cell % COLUMNS).byteArray().clone());
        for (int other = cell % COLUMNS; other < checksums.size(); other += COLUMNS) {
            if (other != cell) {
                xor(rebuilt, 0, readCell(file, other));
            }
        }
        return rebuilt;
    }

    private DirectBuffer readCell(Disk.File file, int cell) throws SnapshotFile.DamagedException {
        long position = (long) cell * CELL_BYTES;
        ByteBuffer into = ByteBuffer.allocate((int) Math.min(CELL_BYTES, size - position));
        SnapshotFile.read(file, position, into);
        DirectBuffer bytes = new UnsafeBuffer(into);
        if (into.hasRemaining() || Checksum.extend(0, bytes) != checksums.getInt(cell)) {
            throw new SnapshotFile.DamagedException(position);
        }
        return bytes;
    }

    private static void xor(UnsafeBuffer into, int offset, DirectBuffer bytes) {
        int at = 0;
        for (; at + Long.BYTES <= bytes.capacity(); at += Long.BYTES) {
            into.putLong(offset + at, into.getLong(offset + at) ^ bytes.getLong(at));
        }
        for (; at < bytes.capacity(); at++) {
            into.putByte(offset + at, (byte) (into.getByte(offset + at) ^ bytes.getByte(at)));
        }
    }
}
