package io.kestrel.replication.log;

import io.kestrel.platform.Disk;
import io.kestrel.replication.ReplicaSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the log that follows a snapshot, cuts a torn tail, and notices damage. */
public final class LogLoader {
    private record Found(String file, Segment.Header header) {}

    private final Disk disk;
    private final ReplicaSettings settings;
    private final LogEntry entry = new LogEntry();

    /** The segments that continue the snapshot. */
    public final List<Segment> segments = new ArrayList<>();

    /** Files that hold nothing needed, and may be written again. */
    public final List<String> reusable = new ArrayList<>();

    /** Files that cannot be joined to the log. */
    public final List<String> stranded = new ArrayList<>();

    public long nextSerial = 1;

    /** Evidence that synced entries are gone; empty if there is none. */
    public String damage = "";

    public LogLoader(Disk disk, ReplicaSettings settings, long snapshotIndex, long snapshotTerm) throws IOException {
        this.disk = disk;
        this.settings = settings;
        List<Found> found = readHeaders();
        int first = found.size() - 1;
        while (first >= 0 && found.get(first).header.prevIndex() > snapshotIndex) {
            first--;
        }
        for (int i = 0; i < found.size(); i++) {
            Found next = found.get(i);
            nextSerial = next.header.serial() + 1;
            if (i < first) {
                reusable.add(next.file);
            } else if (i == first || holds(next.header.prevIndex(), next.header.prevTerm())) {
                segments.forEach(earlier -> earlier.cutAfter(next.header.prevIndex()));
                read(next, (found.size() - 2L - i) * settings.segmentBytes() > settings.residentLogBytes());
            } else {
                // A header is written only after every earlier segment is synced, so this is no torn tail.
                damage = "the entries before " + (next.header.prevIndex() + 1) + " are damaged or missing";
                stranded.add(next.file);
            }
        }
        if (!segments.isEmpty()) {
            lookPastTheEnd(segments.get(segments.size() - 1));
        }
        if (!holds(snapshotIndex, snapshotTerm)) {
            segments.forEach(segment -> reusable.add(segment.slot.file()));
            segments.clear();
        }
    }

    private List<Found> readHeaders() throws IOException {
        List<Found> found = new ArrayList<>();
        for (String name : Slots.files(disk)) {
            try (Disk.File file = disk.open(name)) {
                ByteBuffer start = ByteBuffer.allocate(Segment.HEADER_BYTES);
                if (!readOrStrand(name, file, start)) {
                    continue;
                }
                Segment.Header header = Segment.HEADER.open(new UnsafeBuffer(start, 0, start.position()), 0);
                if (header == null) {
                    reusable.add(name);
                } else {
                    ForeignDataException.check(header.owner(), settings.nodeStamp());
                    found.add(new Found(name, header));
                }
            }
        }
        found.sort(Comparator.comparingLong(each -> each.header.serial()));
        return found;
    }

    private void read(Found found, boolean spilled) throws IOException {
        try (Disk.File file = disk.open(found.file)) {
            // After a process crash the page cache may show entries that never reached the disk.
            file.sync();
            ByteBuffer memory = Slots.allocate(Math.toIntExact(Math.max(file.size(), settings.segmentBytes())));
            if (!readOrStrand(found.file, file, memory.duplicate())) {
                return;
            }
            Segment segment = new Segment(found.header, new Segment.Slot(found.file, memory));
            while (entry.wrap(segment.bytes, segment.end()).isIntact(found.header.salt())
                    && entry.index() == segment.lastIndex() + 1) {
                segment.extend(entry.size());
            }
            segment.flushed = segment.end();
            if (spilled) {
                BufferUtil.free(segment.spillTo(file.map(memory.capacity())));
            }
            segments.add(segment);
        }
    }

    /** Nobody knows what a bad sector held, so it counts as a loss. The file is set aside, and never written again. */
    private boolean readOrStrand(String name, Disk.File file, ByteBuffer into) {
        try {
            file.read(0, into);
            return true;
        } catch (IOException badSector) {
            damage = name + " cannot be read: " + badSector.getMessage();
            stranded.add(name);
            return false;
        }
    }

    private void lookPastTheEnd(Segment segment) {
        long firstBad = segment.lastIndex() + 1;
        int mostEntries = segment.bytes.capacity() / LogEntry.HEADER_BYTES;
        for (int at = segment.end(); at + LogEntry.HEADER_BYTES <= segment.bytes.capacity(); at += LogEntry.ALIGNMENT) {
            long index = entry.wrap(segment.bytes, at).index();
            if (index > firstBad
                    && index - firstBad < mostEntries
                    && entry.isIntact(segment.header.salt())
                    && entry.syncedIndex() >= firstBad) {
                damage = "entry " + firstBad + " was synced, and is damaged";
                return;
            }
        }
    }

    /** Whether an entry is in the segments, or is the one that they follow. */
    public boolean holds(long index, long term) {
        for (int i = segments.size() - 1; i >= 0; i--) {
            Segment segment = segments.get(i);
            if (index == segment.prevIndex()) {
                return term == segment.header.prevTerm();
            }
            if (index > segment.prevIndex()) {
                return index <= segment.lastIndex()
                        && entry.wrap(segment.bytes, segment.endOf(index - 1)).term() == term;
            }
        }
        return false;
    }

    /** Visits the entries after an index, for a reader that makes no {@link Log}. Each is valid until the next. */
    public void forEachAfter(long index, Consumer<LogEntry> visitor) {
        for (Segment segment : segments) {
            for (long before = Math.max(index, segment.prevIndex()); before < segment.lastIndex(); before++) {
                visitor.accept(entry.wrap(segment.bytes, segment.endOf(before)));
            }
        }
    }
}
