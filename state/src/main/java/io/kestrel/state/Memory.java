package io.kestrel.state;

import io.kestrel.replication.Image;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * All the state of one machine, as arrays of longs. It gives the machine its snapshot, restore and digest. A machine
 * makes its arrays in its constructor, always in the same order, and keeps no other state that outlives an entry.
 */
public final class Memory {
    private final int layoutVersion;
    private final List<Region> arrays = new ArrayList<>();
    private final Backlog backlog = new Backlog();

    /** An image is restored only by a machine with the same {@code layoutVersion}. */
    public Memory(int layoutVersion) {
        this.layoutVersion = layoutVersion;
    }

    /** A new array of zeros. */
    public LongArray array(int length) {
        LongArray array = new LongArray();
        add(array, length);
        return array;
    }

    void add(Region array, int words) {
        array.shadow = new Shadow(arrays.size(), array, backlog);
        array.growTo(words);
        arrays.add(array);
    }

    /** A checksum of every value that has been set so far, in order. It survives a restore. */
    public long digest() {
        long digest = 0;
        for (Region array : arrays) {
            digest = HashIndex.mix(digest + array.digest + array.header);
        }
        return digest;
    }

    /** The bytes that the arrays occupy. */
    public long bytes() {
        return arrays.stream().mapToLong(Region::touchedBytes).sum();
    }

    /** The state as it is now, however it changes while the image is read. One image at a time. */
    public Image image() {
        return new MemoryImage(layoutVersion, arrays, backlog);
    }

    /** Loads an image into a machine that has applied nothing. Reads no further than the image's end. */
    public void restore(InputStream image) throws IOException {
        MemoryImage.restore(image, layoutVersion, arrays);
    }
}
