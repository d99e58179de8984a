package io.kestrel.warmup;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Leaves everything in the page cache, so that the real log's syncs never queue behind it. */
record UnsyncedDisk(Disk disk) implements Disk {
    @Override
    public Disk folder(String name) throws IOException {
        return new UnsyncedDisk(disk.folder(name));
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public File create(String name) throws IOException {
        return new UnsyncedFile(disk.create(name));
    }

    @Override
    public File open(String name) throws IOException {
        return new UnsyncedFile(disk.open(name));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public void syncFolder() {}

    @Override
    public long freeBytes() throws IOException {
        return disk.freeBytes();
    }

    private record UnsyncedFile(File file) implements File {
        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            file.read(position, into);
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            file.write(position, from);
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
