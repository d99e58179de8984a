package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Files that no longer change, read as one. */
final class JoinedFile implements Disk.File {
    private final NavigableMap<Long, Disk.File> byStart = new TreeMap<>();
    private long size;

    static JoinedFile open(Disk disk, List<String> names) throws IOException {
        JoinedFile joined = new JoinedFile();
        try {
            for (String name : names) {
                joined.add(disk.open(name));
            }
        } catch (IOException e) {
            joined.close();
            throw e;
        }
        return joined;
    }

    void add(Disk.File file) throws IOException {
        Disk.File empty = byStart.put(size, file);
        size += file.size();
        if (empty != null) {
            empty.close();
        }
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void read(long position, ByteBuffer into) throws IOException {
        long origin = position - into.position();
        for (var part : byStart.tailMap(byStart.floorKey(position), true).entrySet()) {
            long offset = origin + into.position() - part.getKey();
            if (offset < 0 || !into.hasRemaining()) {
                return;
            }
            part.getValue().read(offset, into);
        }
    }

    @Override
    public void write(long position, ByteBuffer from) {
        throw new UnsupportedOperationException("a snapshot is only read");
    }

    @Override
    public void sync() {}

    @Override
    public void close() throws IOException {
        for (Disk.File file : byStart.values()) {
            file.close();
        }
    }
}
