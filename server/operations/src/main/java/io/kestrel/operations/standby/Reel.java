package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.operations.DurableFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.LogPiece;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A folder of records that cover consecutive ranges of numbers, stored twice. One thread appends, and any may read, sync or drop the oldest. */
final class Reel<T> {
    private static final long FILE_BYTES = 16 << 20;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** A record, and where the next one starts. */
    private record Found<T>(T record, long endPosition) {}

    /** The numbers after one, through another. */
    record Range(long after, long last) {}

    private final TwinFile folder;
    private final Envelope<T> envelope;
    private final ToLongFunction<T> afterOf;
    private final ToLongFunction<T> lastOf;

    /** By the number that each follows. */
    private final NavigableMap<Long, TwinFile> files = new ConcurrentSkipListMap<>();

    private final Writer out = new Writer();
    private long fileBytes = FILE_BYTES;
    private volatile long end;
    private volatile @Nullable T newest;
    private volatile boolean hasNewFiles = true;

    private Reel(TwinFile folder, Class<T> type, ToLongFunction<T> afterOf, ToLongFunction<T> lastOf)
            throws IOException {
        this.folder = folder;
        this.envelope = new Envelope<>(type);
        this.afterOf = afterOf;
        this.lastOf = lastOf;
        for (Path each : folder.both()) {
            try (Stream<Path> found = Files.list(Files.createDirectories(each))) {
                found.map(file -> file.getFileName().toString())
                        .filter(name -> name.matches("[0-9]+"))
                        .forEach(name -> files.put(Long.parseLong(name), folder.resolve(name)));
            }
        }
        for (TwinFile file : files.values()) {
            if (!file.isAlike()) {
                mend(file);
            }
        }
    }

    static Reel<LogPiece> ofLog(TwinFile folder) throws IOException {
        return new Reel<>(folder, LogPiece.class, LogPiece::afterIndex, LogPiece::lastIndex);
    }

    static Reel<Block> ofStream(TwinFile folder) throws IOException {
        return new Reel<>(
                folder,
                Block.class,
                block -> block.after().id(),
                block -> block.last().id());
    }

    /** What the first record follows. */
    long start() {
        long before = end;
        Map.Entry<Long, TwinFile> first = files.firstEntry();
        return first == null ? before : first.getKey();
    }

    long end() {
        return end;
    }

    /** The last record that this run has appended, even if it was empty. */
    T newest() {
        return requireNonNull(newest);
    }

    /** About what the records after a number take. It leaves out the file that has the first of them. */
    long bytesAfter(long number) {
        return files.tailMap(number, false).size() * FILE_BYTES;
    }

    /** What {@link #dropThrough} would free. */
    long bytesThrough(long number) {
        return Math.max(0, files.headMap(number, true).size() - 1) * FILE_BYTES;
    }

    /** Reads all that follows a number, and returns what of that it never had, or has lost in both files. */
    List<Range> gapsAfter(long number) {
        List<Range> gaps = new ArrayList<>();
        Cursor cursor = new Cursor();
        for (long at = number; at < end; ) {
            T record = findIfReadable(cursor, at);
            long next =
                    record == null ? Objects.requireNonNullElse(files.higherKey(at), end) : lastOf.applyAsLong(record);
            if (record == null) {
                gaps.add(new Range(at, next));
            }
            at = next;
        }
        return gaps;
    }

    private @Nullable T findIfReadable(Cursor cursor, long number) {
        try {
            return cursor.find(number);
        } catch (IOException neitherFile) {
            return null;
        }
    }

    /** Takes up what an earlier run has left, as far as it is whole and within a number. */
    void resume(long most) throws IOException {
        while (!files.isEmpty()) {
            TwinFile newestFile = files.lastEntry().getValue();
            Found<T> last = lastIn(newestFile, most);
            if (last != null) {
                fileBytes = last.endPosition;
                end = lastOf.applyAsLong(last.record);
                for (Path path : newestFile.both()) {
                    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
                        file.truncate(fileBytes);
                    }
                }
                return;
            }
            files.pollLastEntry().getValue().delete();
        }
    }

    /** Whether the files hold anything, readable or not, after the records through a number. */
    boolean mayGoBeyond(long number) throws IOException {
        if (files.isEmpty()) {
            return false;
        }
        Map.Entry<Long, TwinFile> newestFile = files.lastEntry();
        Found<T> last = lastIn(newestFile.getValue(), number);
        return newestFile.getKey() > number
                || Files.size(newestFile.getValue().first()) > (last == null ? 0 : last.endPosition);
    }

    /** Drops everything, unless it ends there. */
    void goOnAfter(long number) throws IOException {
        if (number != end) {
            while (!files.isEmpty()) {
                files.pollFirstEntry().getValue().delete();
            }
            fileBytes = FILE_BYTES;
            end = number;
        }
    }

    void append(T record) throws IOException {
        goOnAfter(afterOf.applyAsLong(record));
        if (lastOf.applyAsLong(record) == end) {
            newest = record;
            return;
        }
        if (fileBytes >= FILE_BYTES) {
            TwinFile next = folder.resolve(Long.toString(end));
            for (Path file : next.both()) {
                Files.createFile(file);
            }
            files.put(end, next);
            hasNewFiles = true;
            fileBytes = 0;
        }
        DirectBuffer sealed = envelope.seal(record, out);
        for (Path path : files.lastEntry().getValue().both()) {
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                Channels.newOutputStream(file.position(fileBytes))
                        .write(sealed.byteArray(), sealed.wrapAdjustment(), sealed.capacity());
            }
        }
        fileBytes += sealed.capacity();
        newest = record;
        end = lastOf.applyAsLong(record);
    }

    /** Makes durable whatever follows a number. */
    void syncAfter(long number) throws IOException {
        for (TwinFile file : files.tailMap(Objects.requireNonNullElse(files.floorKey(number), number))
                .values()) {
            file.sync();
        }
        if (hasNewFiles) {
            hasNewFiles = false;
            folder.sync();
        }
    }

    void dropThrough(long number) throws IOException {
        for (Long first : files.headMap(Objects.requireNonNullElse(files.floorKey(number), number))
                .keySet()) {
            requireNonNull(files.remove(first)).delete();
        }
    }

    /** Gives both files each record that either has, up to the first that neither has. */
    private void mend(TwinFile file) throws IOException {
        byte[] first = bytesOf(file.first());
        byte[] second = bytesOf(file.second());
        if (first == null && second == null) {
            throw new IOException(file.first() + " cannot be read, and nor can its second copy");
        }
        List<byte[]> copies = Stream.of(first, second)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingInt(bytes -> -bytes.length))
                .toList();
        byte[] mended = copies.get(0).clone();
        for (int at = 0, before = -1; at > before; ) {
            before = at;
            for (byte[] bytes : copies) {
                UnsafeBuffer buffer = new UnsafeBuffer(bytes);
                if (envelope.open(buffer, at) != null) {
                    int length = PREFIX_BYTES + buffer.getInt(at + Integer.BYTES);
                    System.arraycopy(bytes, at, mended, at, length);
                    at += length;
                }
            }
        }
        for (Path path : file.both()) {
            DurableFiles.write(path, mended);
        }
    }

    private static byte @Nullable [] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException missingOrUnreadable) {
            return null;
        }
    }

    private @Nullable Found<T> lastIn(TwinFile file, long most) throws IOException {
        Found<T> last = null;
        for (Found<T> next = read(file, 0);
                next != null && lastOf.applyAsLong(next.record) <= most;
                next = read(file, next.endPosition)) {
            last = next;
        }
        return last;
    }

    /** Null where both files end, or are torn or damaged. */
    private @Nullable Found<T> read(TwinFile file, long position) throws IOException {
        try {
            Found<T> found = read(file.first(), position);
            if (found != null) {
                return found;
            }
        } catch (IOException missingOrUnreadable) {
            // The second has the same bytes.
        }
        return read(file.second(), position);
    }

    private @Nullable Found<T> read(Path path, long position) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            InputStream in = Channels.newInputStream(file.position(position));
            byte[] prefix = in.readNBytes(PREFIX_BYTES);
            int length = prefix.length < PREFIX_BYTES ? 0 : new UnsafeBuffer(prefix).getInt(Integer.BYTES);
            if (length <= 0 || length > file.size() - file.position()) {
                return null;
            }
            byte[] sealed = Arrays.copyOf(prefix, PREFIX_BYTES + length);
            in.readNBytes(sealed, PREFIX_BYTES, length);
            T record = envelope.open(new UnsafeBuffer(sealed), 0);
            return record == null ? null : new Found<>(record, file.position());
        }
    }

    /** For one thread. It is quickest when it is asked for rising numbers. */
    final class Cursor {
        private long fileStart = -1;
        private @Nullable Found<T> current;

        /** The record that has the next number, which must be within the reel. */
        T after(long number) throws IOException {
            T record = find(number);
            if (record == null) {
                throw new IOException(folder.first() + " is damaged after " + number);
            }
            return record;
        }

        /** The same, or null if the reel ends before it or cannot be read that far. */
        @Nullable
        T find(long number) throws IOException {
            Found<T> found = current;
            if (found == null
                    || number < afterOf.applyAsLong(found.record)
                    || number >= lastOf.applyAsLong(found.record)) {
                found = seek(number);
                current = found;
            }
            return found == null ? null : found.record;
        }

        private @Nullable Found<T> seek(long number) throws IOException {
            Map.Entry<Long, TwinFile> holder = files.floorEntry(number);
            if (holder == null) {
                return null;
            }
            Found<T> before = current;
            current = null;
            boolean onward =
                    holder.getKey() == fileStart && before != null && number >= lastOf.applyAsLong(before.record);
            fileStart = holder.getKey();
            Found<T> next = read(holder.getValue(), onward ? requireNonNull(before).endPosition : 0);
            while (next != null && lastOf.applyAsLong(next.record) <= number) {
                next = read(holder.getValue(), next.endPosition);
            }
            return next;
        }
    }
}
