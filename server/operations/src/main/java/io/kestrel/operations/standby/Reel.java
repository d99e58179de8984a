package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.operations.DurableFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.LogPiece;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A folder of records that cover consecutive ranges of numbers. One thread appends, and any may read, sync or drop the oldest. */
final class Reel<T> {
    private static final long FILE_BYTES = 16 << 20;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private final Path folder;
    private final Envelope<T> envelope;
    private final ToLongFunction<T> afterOf;
    private final ToLongFunction<T> lastOf;

    /** By the number that each follows. */
    private final NavigableMap<Long, Path> files = new ConcurrentSkipListMap<>();

    private final Writer out = new Writer();
    private long fileBytes = FILE_BYTES;
    private boolean wasCut;
    private volatile long end;
    private volatile @Nullable T newest;
    private volatile boolean hasNewFiles = true;

    private Reel(Path folder, Class<T> type, ToLongFunction<T> afterOf, ToLongFunction<T> lastOf) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.envelope = new Envelope<>(type);
        this.afterOf = afterOf;
        this.lastOf = lastOf;
        try (Stream<Path> found = Files.list(folder)) {
            found.forEach(file -> files.put(Long.parseLong(file.getFileName().toString()), file));
        }
    }

    static Reel<LogPiece> ofLog(Path folder) throws IOException {
        return new Reel<>(folder, LogPiece.class, LogPiece::afterIndex, LogPiece::lastIndex);
    }

    static Reel<Block> ofStream(Path folder) throws IOException {
        return new Reel<>(
                folder,
                Block.class,
                block -> block.after().id(),
                block -> block.last().id());
    }

    /** What the first record follows. */
    long start() {
        long before = end;
        Map.Entry<Long, Path> first = files.firstEntry();
        return first == null ? before : first.getKey();
    }

    long end() {
        return end;
    }

    /** The last record that this run has appended, even if it was empty. */
    T newest() {
        return requireNonNull(newest);
    }

    /** Without the newest file. */
    long bytes() {
        return (files.size() - 1) * FILE_BYTES;
    }

    /** Takes up what an earlier run has left, as far as it is whole and within a number. Returns the last record. */
    Optional<T> resume(long most) throws IOException {
        while (!files.isEmpty()) {
            T last = null;
            try (FileChannel file =
                    FileChannel.open(files.lastEntry().getValue(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                fileBytes = 0;
                for (T next = read(file); next != null && lastOf.applyAsLong(next) <= most; next = read(file)) {
                    last = next;
                    fileBytes = file.position();
                }
                wasCut |= fileBytes < file.size();
                file.truncate(fileBytes);
            }
            if (last != null) {
                end = lastOf.applyAsLong(last);
                return Optional.of(last);
            }
            Files.delete(files.pollLastEntry().getValue());
            fileBytes = FILE_BYTES;
        }
        return Optional.empty();
    }

    /** Whether {@link #resume} has dropped anything. */
    boolean wasCut() {
        return wasCut;
    }

    /** Drops everything, unless it ends there. */
    void goOnAfter(long number) throws IOException {
        if (number != end) {
            while (!files.isEmpty()) {
                Files.delete(files.pollFirstEntry().getValue());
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
            files.put(end, Files.createFile(folder.resolve(Long.toString(end))));
            hasNewFiles = true;
            fileBytes = 0;
        }
        DirectBuffer sealed = envelope.seal(record, out);
        try (OutputStream file = Files.newOutputStream(files.lastEntry().getValue(), StandardOpenOption.APPEND)) {
            file.write(sealed.byteArray(), sealed.wrapAdjustment(), sealed.capacity());
        }
        fileBytes += sealed.capacity();
        newest = record;
        end = lastOf.applyAsLong(record);
    }

    /** Makes durable whatever follows a number. */
    void syncAfter(long number) throws IOException {
        for (Path file : files.tailMap(Objects.requireNonNullElse(files.floorKey(number), number))
                .values()) {
            DurableFiles.sync(file);
        }
        if (hasNewFiles) {
            hasNewFiles = false;
            DurableFiles.sync(folder);
        }
    }

    void dropThrough(long number) throws IOException {
        for (Long first : files.headMap(Objects.requireNonNullElse(files.floorKey(number), number))
                .keySet()) {
            Files.delete(requireNonNull(files.remove(first)));
        }
    }

    /** Null where the file ends or is torn. */
    private @Nullable T read(FileChannel file) throws IOException {
        InputStream in = Channels.newInputStream(file);
        byte[] prefix = in.readNBytes(PREFIX_BYTES);
        int length = prefix.length < PREFIX_BYTES ? 0 : new UnsafeBuffer(prefix).getInt(Integer.BYTES);
        if (length <= 0 || length > file.size() - file.position()) {
            return null;
        }
        byte[] sealed = Arrays.copyOf(prefix, PREFIX_BYTES + length);
        in.readNBytes(sealed, PREFIX_BYTES, length);
        return envelope.open(new UnsafeBuffer(sealed), 0);
    }

    /** For one thread. It is quickest when it is asked for rising numbers. */
    final class Cursor {
        private long fileStart = -1;
        private long position;
        private @Nullable T current;

        /** The record that has the next number, which must be within the reel. */
        T after(long number) throws IOException {
            if (current == null || number < afterOf.applyAsLong(current) || number >= lastOf.applyAsLong(current)) {
                seek(number);
            }
            if (current == null) {
                throw new IOException(folder + " is damaged after " + number);
            }
            return current;
        }

        private void seek(long number) throws IOException {
            Map.Entry<Long, Path> holder = files.floorEntry(number);
            boolean onward = holder != null
                    && holder.getKey() == fileStart
                    && current != null
                    && number >= lastOf.applyAsLong(current);
            current = null;
            if (holder != null) {
                try (FileChannel file = FileChannel.open(holder.getValue())) {
                    file.position(onward ? position : 0);
                    T next;
                    do {
                        next = read(file);
                    } while (next != null && lastOf.applyAsLong(next) <= number);
                    fileStart = holder.getKey();
                    position = file.position();
                    current = next;
                }
            }
        }
    }
}
