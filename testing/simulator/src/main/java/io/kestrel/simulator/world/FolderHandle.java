package io.kestrel.simulator.world;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** A simulated folder as a program sees it. */
record FolderHandle(SimDisk disk, Folder contents) implements Disk {
    @Override
    public Disk folder(String name) {
        return new FolderHandle(disk, contents.folder(name));
    }

    @Override
    public List<String> list() {
        return contents.names();
    }

    @Override
    public File create(String name) throws IOException {
        if (contents.find(name) == null) {
            disk.beforeChange();
            contents.change("", name, new Inode());
        }
        return open(name);
    }

    @Override
    public File open(String name) throws IOException {
        return new OpenFile(disk, existing(name));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.beforeChange();
        contents.change(from, to, existing(from));
    }

    @Override
    public void delete(String name) {
        Inode inode = contents.find(name);
        if (inode != null) {
            disk.beforeChange();
            contents.change(name, "", inode);
        }
    }

    @Override
    public void syncFolder() {
        disk.beforeChange();
        contents.sync();
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    private Inode existing(String name) throws NoSuchFileException {
        Inode inode = contents.find(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    private static final class OpenFile implements File {
        private final SimDisk disk;
        private final Inode inode;
        private boolean closed;

        OpenFile(SimDisk disk, Inode inode) {
            this.disk = disk;
            this.inode = inode;
        }

        @Override
        public long size() throws IOException {
            return opened().size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            opened().read(position, into);
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            disk.write(opened(), position, from);
        }

        @Override
        public void sync() throws IOException {
            disk.sync(opened());
        }

        @Override
        public void close() {
            closed = true;
        }

        private Inode opened() throws ClosedChannelException {
            if (closed) {
                throw new ClosedChannelException();
            }
            return inode;
        }
    }
}
