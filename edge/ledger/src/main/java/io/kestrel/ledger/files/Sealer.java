package io.kestrel.ledger.files;

import static io.kestrel.ledger.files.SealedFile.DATA_BYTES;
import static io.kestrel.ledger.files.SealedFile.ORDER;
import static io.kestrel.ledger.files.SealedFile.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kestrel.platform.real.cores.Writeback;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes a {@link SealedFile}, which gets its name only once it is whole and synced. */
public final class Sealer implements AutoCloseable {
    /** So many pages are synced at a time. More would hold up the log of a replica on the same disk. */
    private static final int PAGES_A_SYNC = 256;

    private final Path path;
    private final Path unfinished;
    private final FileChannel channel;
    private final UnsafeBuffer pages = new UnsafeBuffer(new byte[PAGES_A_SYNC * PAGE_BYTES]);
    private int filled;
    private long position;

    public Sealer(Path path) throws IOException {
        this.path = path;
        unfinished = path.resolveSibling("unfinished");
        channel = FileChannel.open(unfinished, Set.of(CREATE, TRUNCATE_EXISTING, WRITE), PrivateFiles.NEW_FILE);
    }

    /** The offset of the next byte. */
    public long position() {
        return position;
    }

    public void write(DirectBuffer bytes) throws IOException {
        for (int done = 0; done < bytes.capacity(); ) {
            int count = Math.min(bytes.capacity() - done, DATA_BYTES - filled % PAGE_BYTES);
            pages.putBytes(filled, bytes, done, count);
            done += count;
            filled += count;
            position += count;
            if (filled % PAGE_BYTES == DATA_BYTES) {
                endPage();
            }
        }
    }

    public void seal(DirectBuffer trailer) throws IOException {
        var end = new UnsafeBuffer(new byte[SealedFile.END_BYTES]);
        end.putLong(0, position, ORDER);
        end.putLong(Long.BYTES, SealedFile.FORMAT, ORDER);
        write(trailer);
        write(end);
        finish();
    }

    private void finish() throws IOException {
        if (filled % PAGE_BYTES != 0) {
            endPage();
        }
        flush();
        Files.move(unfinished, path, StandardCopyOption.ATOMIC_MOVE);
        syncFolder(requireNonNull(path.getParent()));
    }

    /** Copies a sealed file, page for page. */
    public static void copy(Path from, Path to) throws IOException {
        try (SealedFile file = new SealedFile(from);
                Sealer copy = new Sealer(to)) {
            while (copy.position < file.length()) {
                copy.write(file.read(copy.position, (int) Math.min(file.length() - copy.position, 16 * DATA_BYTES)));
            }
            copy.finish();
        }
    }

    /** One that only this user can open, and that outlasts a power cut. */
    public static void makeFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            syncFolder(
                    requireNonNull(PrivateFiles.folder(folder).toAbsolutePath().getParent()));
        }
    }

    public static void syncFolder(Path folder) throws IOException {
        try (FileChannel entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(unfinished);
    }

    private void endPage() throws IOException {
        int count = filled % PAGE_BYTES;
        pages.putInt(filled, SealedFile.checksum((position - 1) / DATA_BYTES, pages, filled - count, count), ORDER);
        filled += Integer.BYTES;
        if (filled == pages.capacity()) {
            flush();
        }
    }

    private void flush() throws IOException {
        for (var bytes = ByteBuffer.wrap(pages.byteArray(), 0, filled); bytes.hasRemaining(); ) {
            channel.write(bytes);
        }
        Writeback.inSteps(unfinished, channel.position() - filled, channel.position());
        channel.force(false);
        filled = 0;
    }
}
