package io.kestrel.stream.buffer;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.replication.WritePace;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All of a node's message buffers. */
public final class Buffers {
    private final Platform platform;
    private final SegmentFiles files;
    private final PageMemory memory;
    private final LoadedPages loaded = new LoadedPages();
    private final List<MessageBuffer> withRings = new ArrayList<>();
    private final NavigableMap<String, MessageBuffer> byName = new TreeMap<>();
    private final Map<String, Long> marks = new TreeMap<>();
    private @Nullable Sync sync;
    private long freeBytes = Long.MAX_VALUE;
    private long nextLookNs;
    private boolean looking;
    private long rewinds;
    private long mostUnwrittenPages = 1;

    /** For rings that are small beside any heap. */
    public Buffers(Platform platform, Disk dataFolder, String owner, int pageBytes, long ringBytes) throws IOException {
        this(platform, dataFolder, owner, new PageMemory(pageBytes, ringBytes, Long.MAX_VALUE));
    }

    public Buffers(Platform platform, Disk dataFolder, String owner, PageMemory memory) throws IOException {
        this.platform = platform;
        this.files = new SegmentFiles(platform, dataFolder, owner);
        this.memory = memory;
        this.nextLookNs = platform.nanoTime();
    }

    public MessageBuffer named(String stream) {
        return named(stream, false);
    }

    /** See {@link io.kestrel.stream.Outboxes#lean}. */
    public MessageBuffer lean(String stream) {
        return named(stream, true);
    }

    private MessageBuffer named(String stream, boolean lean) {
        MessageBuffer buffer = byName.get(stream);
        if (buffer == null) {
            int pageBytes = lean ? memory.leanPageBytes() : memory.pageBytes();
            buffer = new MessageBuffer(stream, files, platform::log, pageBytes, loaded);
            byName.put(stream, buffer);
            if (!lean) {
                withRings.add(buffer);
            }
            shareMemory();
        }
        return buffer;
    }

    private void shareMemory() {
        PageMemory.Shares shares = memory.sharesOf(withRings.size());
        withRings.forEach(buffer -> buffer.setShares(shares));
        mostUnwrittenPages = shares.unwritten();
        loaded.setMostPages(shares.loaded());
    }

    public @Nullable MessageBuffer find(String stream) {
        return byName.get(stream);
    }

    public Collection<MessageBuffer> all() {
        return byName.values();
    }

    /** Room on the disk, as of the last tenth of a second or so. */
    public long freeBytes() {
        return freeBytes;
    }

    /** Whether the pages that have left their rings, and wait on the heap to be written, are as many as may be. */
    public boolean isAheadOfDisk() {
        return files.unwrittenPages() >= mostUnwrittenPages;
    }

    /** Called once, after the snapshot is restored and before the log is replayed. */
    public void adoptFiles() throws IOException {
        for (TrimNote note : files.trimNotes()) {
            MessageBuffer buffer = byName.get(note.stream());
            if (buffer == null || !buffer.adopt(note)) {
                files.delete(note);
            }
        }
        for (Page page : files.list()) {
            MessageBuffer buffer = byName.get(page.stream);
            if (buffer == null || !buffer.adopt(page)) {
                files.delete(page);
            }
        }
    }

    public void poll(long nowNs) {
        if (sync != null) {
            sync.advance();
        }
        if (!looking && nowNs - nextLookNs >= 0) {
            looking = true;
            nextLookNs = nowNs + 100_000_000;
            files.freeBytes(bytes -> {
                looking = false;
                freeBytes = bytes;
            });
        }
    }

    /** How often a buffer has gone back to an earlier snapshot, after which no cursor that was on it may be used. */
    public long rewinds() {
        return rewinds;
    }

    /** Moves every buffer to where a snapshot has it. */
    public void restore(Positions positions) {
        for (MessageBuffer buffer : all()) {
            Positions.Output output = positions.output(buffer.name());
            rewinds += output.last().id() < buffer.lastId() ? 1 : 0;
            buffer.skipTo(output.trimmed(), output.last());
        }
        mark();
    }

    /** Ends each buffer's open page here, so that a snapshot's position is never inside a segment. */
    public void mark() {
        marks.clear();
        for (MessageBuffer buffer : all()) {
            marks.put(buffer.name(), buffer.mark());
        }
    }

    /** Runs {@code done} once every untrimmed message up to the mark is in a synced file. Replaces an earlier call. */
    public void makeDurable(WritePace pace, Runnable done) {
        sync = new Sync(pace, done);
    }

    /** Syncs one segment at a time, so that the log's syncs wait behind little. */
    private final class Sync {
        private final Map<String, Long> targets = new TreeMap<>(marks);
        private final WritePace pace;
        private final Runnable done;
        private boolean busy;

        Sync(WritePace pace, Runnable done) {
            this.pace = pace;
            this.done = done;
        }

        void advance() {
            if (busy || !pace.allowsMore()) {
                return;
            }
            boolean whole = true;
            for (Map.Entry<String, Long> target : targets.entrySet()) {
                MessageBuffer buffer = named(target.getKey());
                Page page = buffer.unsynced();
                if (page != null && page.afterId < target.getValue()) {
                    busy = true;
                    pace.onWrite(page.bytes);
                    buffer.sync(page, () -> busy = false);
                    return;
                }
                var hole = buffer.firstHole();
                whole &= hole == null || hole.afterId() >= target.getValue();
            }
            if (whole) {
                sync = null;
                files.syncFolder(done);
            }
        }
    }
}
