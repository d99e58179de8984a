package io.kestrel.state;

import static java.util.Objects.requireNonNull;

import io.kestrel.replication.snapshot.SnapshotFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;

/**
 * Loads a {@link MemoryImage}. The calling thread gathers its runs in batches, and other threads put them in place, since
 * most of the time goes on the first touch of each page. No two runs of one image overlap, so their order does not matter.
 */
final class ImageLoader {
    /** A huge page, which one thread had best touch alone. */
    private static final int BATCH_BYTES = 2 << 20;

    private static final int MOST_BATCHES = 8;
    private static final int PARITY_SLICE_WORDS = 1 << 20;

    private final DataInputStream in;
    private final Layouts layouts;
    private final List<Region> arrays;
    private final Deque<ForkJoinTask<ByteBuffer>> placing = new ArrayDeque<>();
    private final Deque<ByteBuffer> spare = new ArrayDeque<>();
    private final ByteBuffer field = allocate(Long.BYTES);
    private ByteBuffer batch = allocate(0);

    ImageLoader(InputStream image, Layouts layouts) {
        this.in = new DataInputStream(image);
        this.layouts = layouts;
        this.arrays = layouts.arrays();
    }

    void load() throws IOException {
        int format = read(Integer.BYTES).getInt(0);
        boolean hasChanges = format == MemoryImage.CHANGES_FORMAT;
        expect("format version", format, hasChanges ? format : MemoryImage.WHOLE_FORMAT);
        startLayout(read(Integer.BYTES).getInt(0));
        expect("array count", read(Integer.BYTES).getInt(0), arrays.size());
        long words = 0;
        for (Region array : arrays) {
            readHead(array, hasChanges);
            words += array.words();
        }
        batch = allocate((int) Math.min(BATCH_BYTES, (words + 1) * Long.BYTES));
        try {
            readRuns(hasChanges ? Long.MAX_VALUE : words);
        } finally {
            // The caller may free the arrays.
            placing.forEach(ForkJoinTask::quietlyJoin);
        }
        for (int number = 0; number < arrays.size(); number++) {
            finish(number, hasChanges);
        }
    }

    private void startLayout(int layout) throws IOException {
        if (layout < layouts.current() || layout > layouts.newest()) {
            throw new IOException("the image's layout version is " + layout + ", but this program reads "
                    + layouts.current() + " to " + layouts.newest());
        }
        layouts.start(layout);
    }

    private void readHead(Region array, boolean hasParity) throws IOException {
        int length = read(Integer.BYTES).getInt(0);
        array.growUnzeroed(length);
        expect("array length", length, array.words());
        array.chosenDigest = read(Long.BYTES).getLong(0);
        array.fullDigest = array.chosenDigest;
        array.setHeader(read(Long.BYTES).getLong(0));
        array.parity = hasParity ? read(Long.BYTES).getLong(0) : 0;
    }

    private void readRuns(long mostWords) throws IOException {
        for (long words = 0; words < mostWords; ) {
            long head = read(Long.BYTES).getLong(0);
            if (head == MemoryImage.END) {
                break;
            } else if (head == MemoryImage.NEWER) {
                placeAll();
            } else {
                words += gather(head);
            }
        }
        placeAll();
    }

    /** Returns the run's number of words. */
    private int gather(long head) throws IOException {
        int number = numberIn(head);
        int count = countIn(head);
        int first = firstIn(head);
        if (number >= arrays.size()
                || first < 0
                || first % Shadow.MAX_RUN_WORDS + count > Shadow.MAX_RUN_WORDS
                || first > arrays.get(number).words() - count) {
            throw new IOException("the image has " + count + " words at " + first + " of array " + number
                    + ", which is outside the state");
        }
        if (batch.remaining() < (1 + count) * Long.BYTES) {
            handOver();
        }
        batch.putLong(head);
        in.readFully(batch.array(), batch.arrayOffset() + batch.position(), count * Long.BYTES);
        batch.position(batch.position() + count * Long.BYTES);
        return count;
    }

    private void handOver() {
        ByteBuffer full = batch;
        if (full.capacity() < BATCH_BYTES) {
            // The whole state is smaller than a batch.
            place(full);
            return;
        }
        placing.add(ForkJoinTask.adapt(() -> place(full)).fork());
        if (placing.size() == MOST_BATCHES) {
            spare.add(placing.remove().join());
        }
        batch = spare.isEmpty() ? allocate(BATCH_BYTES) : spare.remove();
    }

    private void placeAll() {
        place(batch);
        while (!placing.isEmpty()) {
            spare.add(placing.remove().join());
        }
    }

    /** Returns the batch, empty. */
    private ByteBuffer place(ByteBuffer runs) {
        for (int at = 0; at < runs.position(); ) {
            long head = runs.getLong(at);
            arrays.get(numberIn(head))
                    .copyFrom(firstIn(head), countIn(head), runs.array(), runs.arrayOffset() + at + Long.BYTES);
            at += (1 + countIn(head)) * Long.BYTES;
        }
        return runs.clear();
    }

    /** A bit that had flipped in a line before that was first written passes the check of its image's writer. */
    private void finish(int number, boolean hasParity) throws IOException {
        Region array = arrays.get(number);
        long parity = IntStream.rangeClosed(0, array.words() / PARITY_SLICE_WORDS)
                .parallel()
                .map(slice -> slice * PARITY_SLICE_WORDS)
                .mapToLong(first -> array.parityOf(first, Math.min(PARITY_SLICE_WORDS, array.words() - first)))
                .reduce(0, (one, other) -> one ^ other);
        if (hasParity && parity != array.parity) {
            throw new SnapshotFile.DamagedException(
                    "array " + number + " had changed without a write; test its writer's memory");
        }
        array.parity = parity;
        Shadow shadow = requireNonNull(array.shadow);
        shadow.watch(number);
        shadow.unwatchIfSmall();
        if (Checks.ON) {
            array.checks().onRestored((int) array.header());
        }
    }

    private ByteBuffer read(int bytes) throws IOException {
        in.readFully(field.array(), field.arrayOffset(), bytes);
        return field;
    }

    private static int numberIn(long head) {
        return (char) head;
    }

    private static int countIn(long head) {
        return (char) (head >> Short.SIZE);
    }

    private static int firstIn(long head) {
        return (int) (head >> Integer.SIZE);
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static void expect(String what, int found, int expected) throws IOException {
        if (found != expected) {
            throw new IOException("the image's " + what + " is " + found + ", but this program needs " + expected);
        }
    }
}
