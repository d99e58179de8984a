package io.kestrel.platform.real;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.platform.Scratchpad;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link Scratchpad} in a mapped file under /dev/shm, which a reboot empties. */
public final class SharedScratchpad implements Scratchpad {
    private static final Path FOLDER = Path.of("/dev/shm");

    private final UnsafeBuffer memory;

    private SharedScratchpad(UnsafeBuffer memory) {
        this.memory = memory;
    }

    /** Opens a node's scratchpad, which starts as zeros. Lock the node's data folder first. */
    public static SharedScratchpad open(String clusterId, String nodeName) throws IOException {
        Path path = path(clusterId, nodeName);
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel file = FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), ownerOnly)) {
            // Anyone may create files here, and a planted witness could vouch for an old disk.
            if (!Files.getOwner(path).equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException(path + " belongs to another user");
            }
            // Writing claims the page now. If the folder is full, a store to a mapped hole would crash the JVM.
            if (file.size() < CAPACITY) {
                file.write(ByteBuffer.allocate(CAPACITY), 0);
            }
            return new SharedScratchpad(new UnsafeBuffer(file.map(FileChannel.MapMode.READ_WRITE, 0, CAPACITY)));
        }
    }

    /** Does to a stopped node's scratchpad what a reboot would. */
    public static void delete(String clusterId, String nodeName) throws IOException {
        Files.deleteIfExists(path(clusterId, nodeName));
    }

    public static Path path(String clusterId, String nodeName) {
        return FOLDER.resolve("kestrel-" + URLEncoder.encode(clusterId, StandardCharsets.UTF_8) + "@"
                + URLEncoder.encode(nodeName, StandardCharsets.UTF_8));
    }

    @Override
    public byte[] read() {
        return Handshake.bytesOf(memory);
    }

    @Override
    public void write(int offset, DirectBuffer bytes) {
        memory.putBytes(offset, bytes, 0, bytes.capacity());
    }
}
