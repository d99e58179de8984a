package io.kestrel.simulator.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.agrona.BitUtil;

/** A file's bytes twice over: as the page cache shows them, and as they would be after a power cut. */
final class Inode {
    /** Far smaller than a real sector, so that the simulation's small writes tear too. */
    private static final int SECTOR_BYTES = 32;

    private final BitSet dirtySectors = new BitSet();
    private byte[] cached = new byte[0];
    private byte[] durable = new byte[0];
    private int size;
    private int durableSize;
    private boolean unreadable;

    int size() {
        return size;
    }

    void spoil() {
        unreadable = true;
    }

    void read(long position, ByteBuffer into) throws IOException {
        if (unreadable) {
            throw new IOException("Input/output error");
        }
        if (position < size) {
            into.put(cached, (int) position, (int) Math.min(into.remaining(), size - position));
        }
    }

    void write(long position, ByteBuffer from, int length) {
        int end = Math.toIntExact(position + length);
        if (end > cached.length) {
            int capacity = BitUtil.align(Math.max(end, 2 * cached.length), SECTOR_BYTES);
            cached = Arrays.copyOf(cached, capacity);
            durable = Arrays.copyOf(durable, capacity);
        }
        if (length > 0) {
            from.get(cached, (int) position, length);
            dirtySectors.set((int) position / SECTOR_BYTES, (end - 1) / SECTOR_BYTES + 1);
            size = Math.max(size, end);
        }
    }

    void sync() {
        dirtySectors.stream().forEach(this::persist);
        dirtySectors.clear();
        durableSize = size;
    }

    /** As on Linux, the pages that could not be written are marked clean, and the cache goes on showing them. */
    void failSync() {
        dirtySectors.clear();
    }

    /** Keeps none, all, a prefix or a scattering of the unsynced sectors. */
    void losePower(RandomGenerator random) {
        int fate = random.nextInt(4);
        int prefix = random.nextInt(dirtySectors.cardinality() + 1);
        for (int sector : dirtySectors.stream().toArray()) {
            if (fate == 1 || (fate == 2 && prefix-- > 0) || (fate == 3 && random.nextBoolean())) {
                persist(sector);
            }
        }
        if (fate != 0) {
            durableSize = random.nextBoolean() ? size : random.nextInt(durableSize, size + 1);
        }
        dirtySectors.clear();
        Arrays.fill(durable, durableSize, durable.length, (byte) 0);
        cached = durable.clone();
        size = durableSize;
    }

    /** Prefers the bytes before any trailing zeros, which are only room for later writes. */
    void flipBit(RandomGenerator random) {
        int used = size;
        while (used > 1 && cached[used - 1] == 0) {
            used--;
        }
        if (used > 0) {
            int at = random.nextInt(used);
            cached[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            durable[at] = cached[at];
        }
    }

    Inode syncedCopy() {
        Inode copy = new Inode();
        copy.write(0, ByteBuffer.wrap(cached), size);
        copy.sync();
        return copy;
    }

    private void persist(int sector) {
        System.arraycopy(cached, sector * SECTOR_BYTES, durable, sector * SECTOR_BYTES, SECTOR_BYTES);
    }
}
