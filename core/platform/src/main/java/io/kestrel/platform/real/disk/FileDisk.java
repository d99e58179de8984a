package io.kestrel.platform.real.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.platform.Disk;
import io.kestrel.platform.real.cores.Writeback;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A {@link Disk} in a real folder. */
public final class FileDisk implements Disk, Closeable {
    /** The one file in a data folder that is not data. {@link #list} leaves it out. */
    public static final String LOCK_FILE = ".lock";

    /** A killed process keeps its lock until the kernel has freed its memory. */
    private static final long LOCK_WAIT_NS = 3_000_000_000L;

    private static final long LOCK_RETRY_NS = 5_000_000;

    /** The JDK passes a heap buffer through a direct one of the same size, which each thread then keeps. */
    private static final int MAX_TRANSFER_BYTES = 4 << 20;

    private final Path path;
    private final FileChannel lock;
    private final int blockBytes;
    private final Reclaimer reclaimer = new Reclaimer();

    private FileDisk(Path path, FileChannel lock, int blockBytes) {
        this.path = path;
        this.blockBytes = blockBytes;
        this.lock = lock;
    }

    /** Opens a data folder, creating it if it is missing, and keeps other users out of it, and other processes until it is closed. */
    public static FileDisk lock(Path folder) throws IOException {
        Path path = folder.toAbsolutePath();
        createDurably(path);
        PrivateFiles.folder(path);
        FileChannel lock = tryLock(path.resolve(LOCK_FILE), "the data folder " + path)
                .orElseThrow(() -> new IOException("the data folder " + path + " is in use by another process"));
        try {
            return new FileDisk(path, lock, blockBytesOf(path));
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    /** Locks a file, creating it if it is missing, until the result is closed. Empty if another process keeps it. */
    public static Optional<FileChannel> tryLock(Path file, String guarded) throws IOException {
        FileChannel lock = FileChannel.open(PrivateFiles.file(file), WRITE);
        try {
            for (long startNs = System.nanoTime(); lock.tryLock() == null; LockSupport.parkNanos(LOCK_RETRY_NS)) {
                if (System.nanoTime() - startNs > LOCK_WAIT_NS) {
                    lock.close();
                    return Optional.empty();
                }
            }
            return Optional.of(lock);
        } catch (IOException e) {
            lock.close();
            throw e;
        } catch (OverlappingFileLockException e) {
            lock.close();
            throw new IOException(guarded + " is already in use by this process", e);
        }
    }

    /** Throws unless a log can be written in this folder, which must exist. */
    public static void requireDirectIo(Path folder) throws IOException {
        Path probe = Files.createTempFile(folder, ".probe", "");
        try {
            new DirectFile(probe, blockBytesOf(folder), true).close();
        } catch (FileSystemException | UnsupportedOperationException e) {
            throw new IllegalArgumentException(
                    folder + " is on " + Files.getFileStore(folder).type()
                            + ", which does not allow the direct I/O that a log needs; use ext4 or XFS",
                    e);
        } finally {
            Files.delete(probe);
        }
    }

    /** Opens any file for reading alone, with no lock. */
    public static File reading(Path file) throws IOException {
        return new OpenFile(file, FileChannel.open(file, READ));
    }

    @Override
    public Disk folder(String name) throws IOException {
        createDurably(resolve(name));
        return new FileDisk(PrivateFiles.folder(resolve(name)), lock, blockBytes);
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(Files::isRegularFile)
                    .map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public File create(String name) throws IOException {
        return new OpenFile(resolve(name), reclaimer.open(PrivateFiles.file(resolve(name)), READ, WRITE));
    }

    @Override
    public Appender createLog(String name) throws IOException {
        return new DirectFile(PrivateFiles.file(resolve(name)), blockBytes, true);
    }

    @Override
    public Appender createBulk(String name) throws IOException {
        return new DirectFile(PrivateFiles.file(resolve(name)), blockBytes, false);
    }

    @Override
    public File open(String name) throws IOException {
        return new OpenFile(resolve(name), reclaimer.open(resolve(name), READ, WRITE));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        reclaimer.remove(
                resolve(to),
                () -> Files.move(resolve(from), resolve(to), StandardCopyOption.ATOMIC_MOVE),
                this::syncFolder);
    }

    @Override
    public void delete(String name) throws IOException {
        reclaimer.remove(resolve(name), () -> Files.deleteIfExists(resolve(name)), this::syncFolder);
    }

    @Override
    public void syncFolder() throws IOException {
        sync(path);
    }

    @Override
    public long freeBytes() {
        return path.toFile().getUsableSpace();
    }

    /** Gives up the lock. Files stay open until they are closed themselves. */
    @Override
    public void close() throws IOException {
        lock.close();
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private Path resolve(String name) {
        if (name.isEmpty() || name.contains("/") || name.equals("..")) {
            throw new IllegalArgumentException("'" + name + "' is not the name of a file in " + path);
        }
        return path.resolve(name);
    }

    /** The JDK refuses a direct write that is not of whole blocks of the file system. */
    private static int blockBytesOf(Path folder) throws IOException {
        return Math.toIntExact(Math.max(
                DirectFile.LEAST_BLOCK_BYTES, Files.getFileStore(folder).getBlockSize()));
    }

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel entries = FileChannel.open(folder, READ)) {
            force(entries, true);
        }
    }

    private static void force(FileChannel channel, boolean withTimes) throws FailedSync {
        try {
            channel.force(withTimes);
        } catch (IOException e) {
            throw new FailedSync(e);
        }
    }

    private record OpenFile(Path path, FileChannel channel) implements File {
        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            for (long at = position; into.hasRemaining(); ) {
                int count = channel.read(nextPart(into), at);
                if (count < 0) {
                    return;
                }
                into.position(into.position() + count);
                at += count;
            }
        }

        @Override
        public ByteBuffer map(int bytes) throws IOException {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, Math.min(bytes, channel.size()));
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            for (long at = position; from.hasRemaining(); ) {
                int count = channel.write(nextPart(from), at);
                from.position(from.position() + count);
                at += count;
            }
        }

        /** This is fdatasync: it covers the file's length, but not its times. */
        @Override
        public void sync() throws IOException {
            force(channel, false);
        }

        @Override
        public void syncInSteps() throws IOException {
            Writeback.inSteps(path, 0, channel.size());
            sync();
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private static ByteBuffer nextPart(ByteBuffer whole) {
            return whole.slice(whole.position(), Math.min(whole.remaining(), MAX_TRANSFER_BYTES));
        }
    }
}
