package io.kestrel.platform.real.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.platform.Worker;
import io.kestrel.platform.real.cores.Urgency;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Frees the blocks of a large file in steps. Freeing a gigabyte at once holds up every sync on the disk for some 60 ms.
 * A file that this process still has open, or that has another name, is left for the kernel to free.
 *
 * <p>The steps can take many seconds, and nothing depends on them. So they are no worker's job, which would pass for a
 * stuck disk.
 */
final class Reclaimer {
    static final long STEP_BYTES = 4 << 20;

    private record Opened(Path file, FileChannel channel) {}

    static final Executor BACKGROUND = Executors.newSingleThreadExecutor(Urgency.BACKGROUND.daemons("reclaimer"));

    private final List<Opened> opened = new ArrayList<>();

    synchronized FileChannel open(Path file, OpenOption... options) throws IOException {
        opened.removeIf(earlier -> !earlier.channel.isOpen());
        FileChannel channel = FileChannel.open(file, options);
        opened.add(new Opened(file, channel));
        return channel;
    }

    /** {@code removal} takes the file's name away. {@code sync} makes that durable, so no crash can show it cut short. */
    void remove(Path file, Worker.Job removal, Worker.Job sync) throws IOException {
        if (!isLargeAndAlone(file)) {
            removal.run();
            return;
        }
        FileChannel nameless = FileChannel.open(file, WRITE);
        boolean handedOver = false;
        try {
            if (removeAndCheckUnused(file, removal)) {
                sync.run();
                BACKGROUND.execute(() -> cutDown(nameless));
                handedOver = true;
            }
        } finally {
            if (!handedOver) {
                nameless.close();
            }
        }
    }

    private static void cutDown(FileChannel nameless) {
        try (nameless) {
            for (long size = nameless.size() - STEP_BYTES; size > 0; size -= STEP_BYTES) {
                nameless.truncate(size).force(false);
            }
        } catch (IOException ignored) {
            // Closing has freed the rest, and a disk that fails will fail the log too.
        }
    }

    private synchronized boolean removeAndCheckUnused(Path file, Worker.Job removal) throws IOException {
        removal.run();
        return opened.stream().noneMatch(each -> each.file.equals(file) && each.channel.isOpen());
    }

    private static boolean isLargeAndAlone(Path file) throws IOException {
        try {
            Map<String, Object> facts = Files.readAttributes(file, "unix:size,nlink", NOFOLLOW_LINKS);
            return facts.get("size") instanceof Long size
                    && size > STEP_BYTES
                    && Integer.valueOf(1).equals(facts.get("nlink"));
        } catch (NoSuchFileException none) {
            return false;
        }
    }
}
