package io.kestrel.fix;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of one kind that a session has finished with. Each starts as a note of its own, and is later packed
 * with others into a compressed page, here and in the notebook alike. A {@link Note}'s key is its record's number.
 */
final class Archive {
    /** However little room there is, this many records stay. */
    static final int LEAST_KEPT = 64;

    static final int PAGE_RECORDS = 256;

    private static final int LEAST_PAGE_RECORDS = 16;
    private static final int BYTES_PER_HASH = Integer.BYTES + HashFilter.BYTES_PER_HASH;
    private static final Codec<Contents> CODEC = Codec.of(Contents.class);

    private record Contents(List<Note> records) {}

    /** {@code hashes} are those of the names that the record can be found by. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Loose(Note record, int[] hashes) {
        long bytes() {
            return (long) record.value().capacity() + Notebook.NOTE_OVERHEAD_BYTES;
        }
    }

    /** {@code keySteps} has the distances between its sorted keys, from zero on, which are mostly a byte each. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Page(
            long number, byte[] packed, int records, long highestKey, DirectBuffer keySteps, int[] sortedHashes) {
        long bytes() {
            return (long) BYTES_PER_HASH * sortedHashes.length
                    + packed.length
                    + keySteps.capacity()
                    + Notebook.NOTE_OVERHEAD_BYTES;
        }

        boolean has(long key) {
            if (key > highestKey) {
                return false;
            }
            Reader steps = new Reader().wrap(keySteps);
            long next = steps.varint();
            while (next < key) {
                next += steps.varint();
            }
            return next == key;
        }
    }

    private final Notebook notebook;
    private final Notebook.Kind looseKind;
    private final Notebook.Kind pageKind;
    private final IntSupplier kept;
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private final Map<Long, Loose> loose = new LinkedHashMap<>();
    /** Nearly every name that is looked for is new, and would otherwise be compared with each page's and each loose record's. */
    private HashFilter filter = new HashFilter(0);

    private int liveHashes;
    private long lastPage;
    private int records;
    private long bytes;
    private boolean hasForgotten;

    /** Takes the notebook's pages. The caller then {@link #add}s the loose records. */
    Archive(
            Notebook notebook,
            Notebook.Kind looseKind,
            Notebook.Kind pageKind,
            IntSupplier kept,
            Function<Note, int[]> hashesOf) {
        this.notebook = notebook;
        this.looseKind = looseKind;
        this.pageKind = pageKind;
        this.kept = kept;
        notebook.take(pageKind, (number, value) -> {
            byte[] packed = toArray(value);
            addPage(
                    number,
                    packed,
                    unpack(packed).stream()
                            .map(record -> new Loose(record, hashesOf.apply(record)))
                            .toList());
        });
        renewFilter();
    }

    long bytes() {
        return bytes;
    }

    /** Whether any record has gone since it was loaded. */
    boolean hasForgotten() {
        return hasForgotten;
    }

    /** Adopts a record that is in the notebook already, and forgets the oldest beyond those that are kept. */
    void add(Note record, int... hashes) {
        Loose added = new Loose(record, hashes);
        Loose older = loose.put(record.key(), added);
        records += older == null ? 1 : 0;
        bytes += added.bytes() - (older == null ? 0 : older.bytes());
        liveHashes += hashes.length - (older == null ? 0 : older.hashes.length);
        filter.add(hashes);
        if (filter.isWorn(liveHashes)) {
            renewFilter();
        }
        while (canForgetOldest(kept.getAsInt())) {
            forgetOldest();
        }
    }

    /** The latest record of this number. */
    @Nullable
    Note get(long key) {
        Loose one = loose.get(key);
        if (one != null) {
            return one.record;
        }
        for (Iterator<Page> older = pages.descendingIterator(); older.hasNext(); ) {
            Page page = older.next();
            if (page.has(key)) {
                return latestIn(page, record -> record.key() == key);
            }
        }
        return null;
    }

    /** The latest record that has this hash and passes the test. */
    @Nullable
    Note find(int hash, Predicate<Note> test) {
        if (!filter.mayHave(hash)) {
            return null;
        }
        Note found = null;
        for (Loose one : loose.values()) {
            for (int its : one.hashes) {
                found = its == hash && test.test(one.record) ? one.record : found;
            }
        }
        for (Iterator<Page> older = pages.descendingIterator(); found == null && older.hasNext(); ) {
            Page page = older.next();
            if (Arrays.binarySearch(page.sortedHashes, hash) >= 0) {
                found = latestIn(page, test);
            }
        }
        return found;
    }

    /** Up to a page of the records that follow this key, if they were added in the order of their keys. */
    List<Note> after(long key) {
        return pages.stream()
                .filter(page -> page.highestKey > key)
                .findFirst()
                .map(page -> unpack(page.packed).stream())
                .orElseGet(() -> loose.values().stream().map(Loose::record))
                .filter(record -> record.key() > key)
                .limit(PAGE_RECORDS)
                .toList();
    }

    /** Packs one page if that many records are loose and the next save has room, and returns whether it did. */
    boolean pack() {
        return pack(PAGE_RECORDS);
    }

    /** Makes do with this much memory, as far as {@link #LEAST_KEPT} allows. */
    void shrinkTo(long allowedBytes) {
        if (bytes > allowedBytes) {
            pack(LEAST_PAGE_RECORDS);
        }
        while (bytes > allowedBytes && canForgetOldest(LEAST_KEPT)) {
            forgetOldest();
        }
    }

    void clear() {
        while (records > 0) {
            forgetOldest();
        }
    }

    private boolean pack(int leastRecords) {
        if (loose.size() < leastRecords || !notebook.hasRoom()) {
            return false;
        }
        List<Loose> oldest = loose.values().stream().limit(PAGE_RECORDS).toList();
        oldest.forEach(this::remove);
        byte[] packed = pack(oldest.stream().map(Loose::record).toList());
        notebook.put(pageKind, lastPage + 1, new UnsafeBuffer(packed));
        addPage(lastPage + 1, packed, oldest);
        return true;
    }

    private void addPage(long number, byte[] packed, List<Loose> contents) {
        int[] hashes =
                new int[contents.stream().mapToInt(one -> one.hashes.length).sum()];
        int filled = 0;
        for (Loose one : contents) {
            System.arraycopy(one.hashes, 0, hashes, filled, one.hashes.length);
            filled += one.hashes.length;
        }
        Arrays.sort(hashes);
        Writer keySteps = new Writer();
        long highestKey = 0;
        for (long key :
                contents.stream().mapToLong(one -> one.record.key()).sorted().toArray()) {
            keySteps.varint(key - highestKey);
            highestKey = key;
        }
        Page page = new Page(number, packed, contents.size(), highestKey, Writer.copyOf(keySteps.view()), hashes);
        pages.add(page);
        lastPage = number;
        records += page.records;
        liveHashes += hashes.length;
        bytes += page.bytes();
    }

    private static @Nullable Note latestIn(Page page, Predicate<Note> test) {
        return unpack(page.packed).stream()
                .filter(test)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    private void renewFilter() {
        filter = new HashFilter(liveHashes);
        pages.forEach(page -> filter.add(page.sortedHashes));
        loose.values().forEach(one -> filter.add(one.hashes));
    }

    private boolean canForgetOldest(int leastLeft) {
        return records - (pages.isEmpty() ? 1 : pages.element().records) >= leastLeft;
    }

    private void forgetOldest() {
        hasForgotten = true;
        Page page = pages.poll();
        if (page == null) {
            remove(loose.values().iterator().next());
        } else {
            notebook.remove(pageKind, page.number);
            records -= page.records;
            liveHashes -= page.sortedHashes.length;
            bytes -= page.bytes();
        }
        if (filter.isWorn(liveHashes)) {
            renewFilter();
        }
    }

    private void remove(Loose one) {
        loose.remove(one.record.key());
        notebook.remove(looseKind, one.record.key());
        records--;
        liveHashes -= one.hashes.length;
        bytes -= one.bytes();
    }

    private static byte[] pack(List<Note> records) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream out = new DeflaterOutputStream(packed, deflater, 8 << 10)) {
            out.write(toArray(CODEC.encode(new Contents(records))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            deflater.end();
        }
        return packed.toByteArray();
    }

    private static List<Note> unpack(byte[] packed) {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
            return CODEC.decode(new UnsafeBuffer(in.readAllBytes())).records;
        } catch (IOException e) {
            throw new MalformedException("a page of the FIX session's history is damaged: " + e.getMessage());
        }
    }

    private static byte[] toArray(DirectBuffer buffer) {
        byte[] array = new byte[buffer.capacity()];
        buffer.getBytes(0, array);
        return array;
    }
}
