package io.kestrel.stream.buffer;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The segment files of all of a node's streams. Each is written whole, once, and checked whenever it is read. */
final class SegmentFiles {
    static final String FOLDER = "streams";

    record Contents(String owner, String stream, Block block) {}

    static final Envelope<Contents> ENVELOPE = new Envelope<>(Contents.class);
    private static final int MAX_HEADER_BYTES = 512;

    private final Disk disk;
    private final String owner;
    private final Worker writer;

    /** Apart from the writer, so that a refill never waits behind a snapshot's syncs. */
    private final Worker reader;

    /** The writer's own. */
    private final Writer sealed = new Writer();

    /** The reader's own. */
    private ByteBuffer checked = ByteBuffer.allocate(0);

    private int unwrittenPages;
    private boolean syncingFolder;
    private final List<Runnable> awaitingFolder = new ArrayList<>();

    SegmentFiles(Platform platform, Disk dataFolder, String owner) throws IOException {
        this.disk = dataFolder.folder(FOLDER);
        this.owner = owner;
        this.writer = platform.worker("segment-writer");
        this.reader = platform.worker("segment-reader");
    }

    List<Page> list() throws IOException {
        return pagesIn(disk);
    }

    static List<Page> pagesIn(Disk disk) throws IOException {
        return disk.list().stream().map(Page::ofFile).filter(Objects::nonNull).toList();
    }

    /** The trims that were recorded before this process started. */
    List<TrimNote> trimNotes() throws IOException {
        return disk.list().stream()
                .map(TrimNote::ofFile)
                .filter(Objects::nonNull)
                .toList();
    }

    /** The note is durable before any deletion that is asked for later. */
    void write(TrimNote note) {
        writer.run(
                () -> {
                    disk.create(note.file()).close();
                    disk.syncFolder();
                },
                () -> {});
    }

    void delete(TrimNote note) {
        writer.run(() -> disk.delete(note.file()), () -> {});
    }

    /** Writes without syncing: most segments are trimmed before any snapshot needs them. */
    void write(Page page, Block block, Runnable done) {
        unwrittenPages++;
        writer.run(
                () -> {
                    if (!page.dropped) {
                        if (page.replaces) {
                            disk.delete(page.file());
                        }
                        try (Disk.File file = disk.create(page.file())) {
                            ENVELOPE.write(new Contents(owner, page.stream, block), sealed, file, 0);
                        }
                    }
                },
                () -> {
                    unwrittenPages--;
                    done.run();
                });
    }

    int unwrittenPages() {
        return unwrittenPages;
    }

    /** Tells {@code done} whether the file was there. */
    void sync(Page page, Consumer<Boolean> done) {
        writer.call(
                () -> {
                    try (Disk.File file = disk.open(page.file())) {
                        if (!page.dropped) {
                            file.syncInSteps();
                        }
                        return true;
                    } catch (NoSuchFileException e) {
                        return false;
                    }
                },
                done);
    }

    void afterWrites(Runnable done) {
        writer.run(() -> {}, done);
    }

    /** Those who ask during one sync share the next, so that a fetch does not cost one for each segment. */
    void syncFolder(Runnable done) {
        awaitingFolder.add(done);
        syncFolderIfAwaited();
    }

    private void syncFolderIfAwaited() {
        if (!syncingFolder && !awaitingFolder.isEmpty()) {
            List<Runnable> served = List.copyOf(awaitingFolder);
            awaitingFolder.clear();
            syncingFolder = true;
            writer.run(disk::syncFolder, () -> {
                syncingFolder = false;
                served.forEach(Runnable::run);
                syncFolderIfAwaited();
            });
        }
    }

    void delete(Page page) {
        page.dropped = true;
        if (page.written) {
            writer.run(() -> disk.delete(page.file()), () -> {});
        }
    }

    /** Gives nothing if the file is missing, unreadable, damaged or not what its name says. */
    void read(Page page, Consumer<Optional<Block>> done) {
        reader.call(() -> read(disk, owner, page), done);
    }

    /** Tells {@code done} whether {@link #read} would give the page. */
    void check(Page page, Consumer<Boolean> done) {
        reader.call(
                () -> {
                    if (checked.capacity() < page.bytes + MAX_HEADER_BYTES) {
                        checked = ByteBuffer.allocate(page.bytes + 2 * MAX_HEADER_BYTES);
                    }
                    return read(disk, owner, page, checked.clear()).isPresent();
                },
                done);
    }

    static Optional<Block> read(Disk disk, String owner, Page page) throws IOException {
        return read(disk, owner, page, ByteBuffer.allocate(page.bytes + MAX_HEADER_BYTES));
    }

    private static Optional<Block> read(Disk disk, String owner, Page page, ByteBuffer into) throws IOException {
        try (Disk.File file = disk.open(page.file())) {
            return contentsOf(file, page, into)
                    .filter(found -> found.owner.equals(owner) && found.stream.equals(page.stream))
                    .map(Contents::block)
                    .filter(block ->
                            block.after().id() == page.afterId && block.last().id() == page.lastId);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    /** Only a failed read counts as damage. A file that cannot be opened may be sound, in a process that is not. */
    private static Optional<Contents> contentsOf(Disk.File file, Page page, ByteBuffer into) {
        try {
            return Optional.ofNullable(ENVELOPE.read(file, 0, into));
        } catch (IOException badSector) {
            page.unreadable = true;
            return Optional.empty();
        }
    }

    void freeBytes(Consumer<Long> done) {
        reader.call(disk::freeBytes, done);
    }
}
