package io.kestrel.stream.buffer;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Hole;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a stream: the page being written, a ring of recent pages, and segment files behind them. A lost or
 * damaged segment leaves a hole, which a {@link Repairer} fills from a peer. For its readers, it ends with the last message
 * that has been released.
 */
public final class MessageBuffer {
    private final String name;
    private final SegmentFiles files;
    private final Consumer<String> log;
    private final int pageBytes;
    private final LoadedPages loaded;
    private final NavigableMap<Long, Page> pages = new TreeMap<>();
    private final NavigableMap<Long, Page> unsynced = new TreeMap<>();
    private final Deque<Page> ring = new ArrayDeque<>();
    private final Deque<Writer> spare = new ArrayDeque<>();

    /** Lost pages whose files the disk would not read. That may pass, so each file stays until something takes its place. */
    private final List<Page> unreadable = new ArrayList<>();

    private long ringPages = 1;
    private long sparePages = 1;
    private long pagedBytes;

    private Writer open = new Writer();
    private Position openAfter = Position.START;
    private Position written = Position.START;
    private Position last = Position.START;

    private Position trimmed = Position.START;

    /** A trim that a peer or an earlier run has applied, and that this node has yet to reach in the log. */
    private long peerTrimmedId;

    /** Where the newest snapshot ends. Replay would not bring back the messages up to here. */
    private long markedId;

    private TrimNote trimNote;
    private boolean mayHaveHoles;
    private long diskReads;
    private long peerReads;

    MessageBuffer(String name, SegmentFiles files, Consumer<String> log, int pageBytes, LoadedPages loaded) {
        this.name = name;
        this.files = files;
        this.log = log;
        this.trimNote = new TrimNote(name, 0);
        this.pageBytes = pageBytes;
        this.loaded = loaded;
    }

    void setShares(PageMemory.Shares shares) {
        ringPages = shares.ring();
        sparePages = shares.spare();
        shortenRing();
        while (spare.size() > sparePages) {
            spare.removeLast();
        }
    }

    public String name() {
        return name;
    }

    /** Takes a copy of the next messages. A page ends with the message that fills it. */
    public void append(Block block) {
        if (!block.after().equals(written)) {
            throw new IllegalStateException(name + " ends at " + written + ", not " + block.after());
        }
        DirectBuffer messages = block.messages();
        int from = 0;
        while (open.length() + messages.capacity() - from >= pageBytes) {
            int to = from;
            long id = written.id();
            for (; open.length() + to - from < pageBytes; id++) {
                to += 1 + (messages.getByte(to) & 0xFF);
            }
            open.bytes(messages, from, to - from);
            written = new Position(id, Checksum.extend(written.checksum(), messages, from, to - from));
            from = to;
            seal();
        }
        open.bytes(messages, from, messages.capacity() - from);
        written = block.last();
    }

    public void release(Position through) {
        last = through.id() > last.id() ? through : last;
    }

    public long lastId() {
        return last.id();
    }

    public Position last() {
        return last;
    }

    public Position trimmed() {
        return trimmed;
    }

    /** Messages through this ID can no longer be read here. */
    public long trimmedId() {
        return Math.max(trimmed.id(), peerTrimmedId);
    }

    /** The size of what is not yet trimmed, to the nearest page. */
    public long heldBytes() {
        return trimmedId() == written.id() ? 0 : pagedBytes + open.length();
    }

    /** The highest trim that keeps at least this many bytes. */
    public long trimKeeping(long bytes) {
        long id = trimmedId();
        long held = heldBytes();
        for (Page page : pages.values()) {
            held -= page.bytes;
            if (held < bytes) {
                break;
            }
            id = page.lastId;
        }
        return Math.min(id, lastId());
    }

    public long diskReads() {
        return diskReads;
    }

    public long peerReads() {
        return peerReads;
    }

    public void trim(Position through) {
        // The leader that proposed it had released as much.
        release(through);
        trimmed = through;
        dropTrimmed();
    }

    void onPeerTrimmed(long id) {
        peerTrimmedId = Math.max(peerTrimmedId, Math.min(id, lastId()));
        dropTrimmed();
    }

    /**
     * Moves to a snapshot. Going forward, the messages in between are a hole until files are adopted or a peer is asked.
     * Going back, the later messages are dropped, and those that were trimmed stay so, as in a restart.
     */
    public void skipTo(Position newTrimmed, Position newLast) {
        seal();
        peerTrimmedId = Math.min(trimmedId(), newLast.id());
        while (!pages.isEmpty() && pages.lastEntry().getValue().lastId > newLast.id()) {
            drop(pages.lastEntry().getValue());
        }
        deleteUnreadable(bad -> bad.lastId > newLast.id());
        openAfter = newLast;
        written = newLast;
        last = newLast;
        markedId = lastId();
        mayHaveHoles = true;
        trim(newTrimmed);
    }

    /** Ends the open page for a snapshot, and returns the last ID. */
    long mark() {
        seal();
        markedId = written.id();
        dropTrimmed();
        return markedId;
    }

    /** Takes in a note found at start-up. Returns whether its file is still in use. */
    boolean adopt(TrimNote note) {
        onPeerTrimmed(note.id());
        return note.equals(trimNote);
    }

    /** Takes a file found at start-up, unless it is trimmed, overlaps another, or will be made again by replay. */
    boolean adopt(Page page) {
        Map.Entry<Long, Page> before = pages.lowerEntry(page.lastId);
        boolean wanted = page.lastId <= lastId()
                && page.lastId > trimmedId()
                && (before == null || before.getValue().lastId <= page.afterId);
        if (wanted) {
            put(page);
        }
        return wanted;
    }

    /** Fills the start of a hole with a peer's block. No replay would make it again, so it is synced before {@code done}. */
    void fill(Block block, Runnable done) {
        peerReads++;
        Page page = keep(block.copy(), null);
        unreadable.removeIf(bad -> bad.file().equals(page.file()));
        sync(page, () -> {
            // A start reads no segment, and of two files that overlap it could keep the wrong one.
            deleteUnreadable(bad -> bad.afterId < page.lastId && page.afterId < bad.lastId);
            files.syncFolder(done);
        });
    }

    /** In the order of their IDs. Damage on disk is a hole only once a read has met it. */
    public List<Hole> holes() {
        if (!mayHaveHoles) {
            return List.of();
        }
        List<Hole> holes = new ArrayList<>();
        long held = trimmedId();
        for (Page page : pages.values()) {
            if (page.afterId > held) {
                holes.add(new Hole(held, page.afterId));
            }
            held = page.lastId;
        }
        if (held < openAfter.id()) {
            holes.add(new Hole(held, openAfter.id()));
        }
        mayHaveHoles = !holes.isEmpty();
        return holes;
    }

    @Nullable
    Hole firstHole() {
        List<Hole> holes = holes();
        return holes.isEmpty() ? null : holes.get(0);
    }

    /** Ends the open page, so that it can be written. */
    void seal() {
        if (open.length() > 0) {
            Writer full = open;
            Block block = new Block(openAfter, written, new UnsafeBuffer(full.view()));
            open = spare.isEmpty()
                    ? new Writer(Math.min(full.length(), pageBytes) + 2 * Writer.MAX_MESSAGE_BYTES)
                    : spare.removeLast().clear();
            openAfter = written;
            keep(block, full);
            dropTrimmed();
        }
    }

    /** The first page that is not yet synced. */
    @Nullable
    Page unsynced() {
        return unsynced.isEmpty() ? null : unsynced.firstEntry().getValue();
    }

    void sync(Page page, Runnable done) {
        if (!page.written) {
            write(page, () -> {});
        }
        files.sync(page, found -> {
            unsynced.remove(page.afterId, page);
            if (!found) {
                lose(page);
            }
            done.run();
        });
    }

    /** The messages still being written, if message {@code afterId + 1} is or will be among them. */
    @Nullable
    Block openFrom(long afterId) {
        return afterId >= openAfter.id() ? new Block(openAfter, written, open.view()) : null;
    }

    /** The finished page that holds message {@code afterId + 1}, or null in a hole. */
    @Nullable
    Page pageFrom(long afterId) {
        Map.Entry<Long, Page> entry = pages.floorEntry(afterId);
        return entry != null && entry.getValue().lastId > afterId ? entry.getValue() : null;
    }

    /** Reads a page back from disk. If it is damaged it becomes a hole. */
    LoadedPages.Load load(Page page) {
        diskReads++;
        var load = new LoadedPages.Load(page);
        files.read(page, block -> block.ifPresentOrElse(read -> loaded.onRead(load, read), () -> lose(page)));
        return load;
    }

    /** The same, only to find damage. */
    void check(Page page, Runnable done) {
        files.check(page, sound -> {
            if (!sound) {
                lose(page);
            }
            done.run();
        });
    }

    void lose(Page page) {
        if (!page.dropped) {
            log.accept("segment " + page.file() + " is damaged or missing");
            if (page.unreadable) {
                unreadable.add(page);
                forget(page);
            } else {
                drop(page);
            }
            mayHaveHoles = true;
        }
    }

    private Page keep(Block block, @Nullable Writer memory) {
        Page page = new Page(
                name, block.after().id(), block.last().id(), block.messages().capacity());
        page.block = block;
        page.memory = memory;
        page.replaces = memory == null;
        put(page);
        ring.addLast(page);
        shortenRing();
        return page;
    }

    private void shortenRing() {
        while (ring.size() > ringPages) {
            Page oldest = ring.removeFirst();
            write(oldest, () -> release(oldest));
        }
    }

    /** {@code done} runs once the disk has no more use for the page's memory. */
    private void write(Page page, Runnable done) {
        if (page.written) {
            files.afterWrites(done);
        } else {
            page.written = true;
            files.write(page, requireNonNull(page.block), done);
        }
    }

    private void release(Page page) {
        if (page.memory != null && spare.size() < sparePages) {
            spare.addLast(page.memory);
        }
        page.memory = null;
        page.block = null;
    }

    private void put(Page page) {
        pages.put(page.afterId, page);
        unsynced.put(page.afterId, page);
        pagedBytes += page.bytes;
    }

    private void dropTrimmed() {
        if (Math.min(trimmedId(), markedId) > trimNote.id() || trimNote.id() > lastId()) {
            TrimNote outdated = trimNote;
            trimNote = new TrimNote(name, trimmedId());
            files.write(trimNote);
            files.delete(outdated);
        }
        while (!pages.isEmpty() && pages.firstEntry().getValue().lastId <= trimmedId()) {
            drop(pages.firstEntry().getValue());
        }
        if (!unreadable.isEmpty()) {
            deleteUnreadable(bad -> bad.lastId <= trimmedId());
        }
    }

    private void deleteUnreadable(Predicate<Page> unwanted) {
        unreadable.stream().filter(unwanted).forEach(files::delete);
        unreadable.removeIf(unwanted);
    }

    private void drop(Page page) {
        files.delete(page);
        forget(page);
    }

    private void forget(Page page) {
        page.dropped = true;
        pages.remove(page.afterId);
        unsynced.remove(page.afterId);
        pagedBytes -= page.bytes;
        if (ring.remove(page)) {
            if (page.written) {
                files.afterWrites(() -> release(page));
            } else {
                release(page);
            }
        }
    }
}
