package io.kestrel.platform.real.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Scratchpad;
import io.kestrel.platform.real.Handshake;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Scratchpad} in a mapped file in a folder such as /dev/shm, which a reboot empties. */
public final class SharedScratchpad implements Scratchpad {
    private static final Path FOLDER = Path.of("/dev/shm");
    private static final long LOOK_EVERY_NS = 200_000_000;

    private final Path path;
    private UnsafeBuffer memory;

    /** Tells the mapped file from another of its name. */
    private Object fileKey;

    private SharedScratchpad(Path path) throws IOException {
        this.path = path;
        memory = map(path);
        fileKey = keyOf(path);
    }

    /** Opens a node's scratchpad, which starts as zeros. Lock the node's data folder first. */
    public static SharedScratchpad open(String clusterId, String nodeName) throws IOException {
        return open(FOLDER, clusterId, nodeName);
    }

    public static SharedScratchpad open(Path folder, String clusterId, String nodeName) throws IOException {
        return new SharedScratchpad(path(folder, clusterId, nodeName));
    }

    /** Drops the tick and the date, as a reboot would, if they go by the monotonic clock of another time namespace. */
    public void useThisProcessesClock() throws IOException {
        Path offsets = Path.of("/proc/self/timens_offsets");
        // Linux before 5.6 has no such namespaces.
        useClock(Files.exists(offsets) ? Files.readString(offsets) : "");
    }

    synchronized void useClock(String offsets) {
        int at = CAPACITY - DATE_BYTES - CLOCK_BYTES;
        // Zero is from 0.7.0, which did not say.
        long name = 1L << Integer.SIZE | Integer.toUnsignedLong(offsets.hashCode());
        if (memory.getLong(at) != 0 && memory.getLong(at) != name) {
            memory.setMemory(WITNESS_BYTES, at - WITNESS_BYTES, (byte) 0);
            memory.setMemory(CAPACITY - DATE_BYTES, DATE_BYTES, (byte) 0);
        }
        memory.putLong(at, name);
    }

    /** From now on puts the file back whenever it is deleted, as logind does to a user's files at logout. */
    public void keep(Consumer<String> log) {
        Thread keeper = new Thread(
                () -> {
                    String last = "";
                    while (true) {
                        LockSupport.parkNanos(LOOK_EVERY_NS);
                        String event = look();
                        if (!event.isEmpty() && !event.equals(last)) {
                            log.accept(event);
                        }
                        last = event;
                    }
                },
                "witness-keeper");
        keeper.setDaemon(true);
        keeper.start();
    }

    /** Returns what it has found and done, or nothing if the file is in place. */
    String look() {
        try {
            if (Files.exists(path, NOFOLLOW_LINKS) && keyOf(path).equals(fileKey)) {
                return "";
            }
            replace();
            return "the witness " + path + " was deleted, and is written again; see RemoveIPC in logind.conf";
        } catch (IOException e) {
            return "the witness " + path + " was deleted, and cannot be written again (" + e
                    + "), so a restart will need a readmission";
        }
    }

    /** The name never shows an outdated promise: no write comes between the copy and the change of memory. */
    private void replace() throws IOException {
        Path draft = Files.createTempFile(requireNonNull(path.getParent()), path.getFileName() + ".", "");
        try {
            UnsafeBuffer fresh = map(draft);
            Object freshKey = keyOf(draft);
            synchronized (this) {
                fresh.putBytes(0, memory, 0, CAPACITY);
                memory = fresh;
            }
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            fileKey = freshKey;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static Object keyOf(Path file) throws IOException {
        return requireNonNull(Files.getAttribute(file, "fileKey", NOFOLLOW_LINKS));
    }

    private static UnsafeBuffer map(Path path) throws IOException {
        try (FileChannel file =
                FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), PrivateFiles.NEW_FILE)) {
            // Anyone may create files here, and a planted witness could vouch for an old disk.
            if (!Files.getOwner(path).equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException(path + " belongs to another user");
            }
            // Writing claims the pages now. If the folder is full, a store to a mapped hole would crash the JVM.
            // An earlier release's file is shorter, and keeps what it has.
            while (file.size() < CAPACITY) {
                file.write(ByteBuffer.allocate(CAPACITY - (int) file.size()), file.size());
            }
            return new UnsafeBuffer(file.map(FileChannel.MapMode.READ_WRITE, 0, CAPACITY));
        }
    }

    /** Does to a stopped node's scratchpad what a reboot would. */
    public static void delete(String clusterId, String nodeName) throws IOException {
        delete(FOLDER, clusterId, nodeName);
    }

    public static void delete(Path folder, String clusterId, String nodeName) throws IOException {
        Files.deleteIfExists(path(folder, clusterId, nodeName));
    }

    public static Path path(String clusterId, String nodeName) {
        return path(FOLDER, clusterId, nodeName);
    }

    private static Path path(Path folder, String clusterId, String nodeName) {
        return folder.resolve("kestrel-" + URLEncoder.encode(clusterId, StandardCharsets.UTF_8) + "@"
                + URLEncoder.encode(nodeName, StandardCharsets.UTF_8));
    }

    @Override
    public synchronized byte[] read() {
        return Handshake.bytesOf(memory);
    }

    @Override
    public synchronized void write(int offset, DirectBuffer bytes) {
        memory.putBytes(offset, bytes, 0, bytes.capacity());
    }
}
