package io.kestrel.replication.snapshot;

import io.kestrel.replication.Image;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Gathers small steps of an {@link Image}, so that they are packed and written together. Runs are kept apart from its other bytes. */
final class ImageChunk {
    interface Sink {
        void write(ByteBuffer bytes, int flags) throws IOException;
    }

    private record Part(int from, int to, int flags) {}

    private final ByteBuffer bytes;
    private final List<Part> parts = new ArrayList<>();
    private int length;
    private boolean last;

    ImageChunk(int capacity) {
        bytes = ByteBuffer.allocate(capacity);
    }

    int length() {
        return length;
    }

    boolean isFull() {
        return bytes.capacity() - length < Image.LEAST_ROOM_BYTES;
    }

    /** Whether the image has ended in it. */
    boolean isLast() {
        return last;
    }

    void fillFrom(Image image, int mostBytes) {
        ByteBuffer room = bytes.slice(length, Math.min(mostBytes, bytes.capacity() - length));
        last = !image.writeTo(room);
        add(room.position() - image.runBytes(), 0);
        add(image.runBytes(), SnapshotFile.RUNS);
    }

    private void add(int count, int flags) {
        if (count > 0) {
            boolean joins = !parts.isEmpty() && parts.get(parts.size() - 1).flags == flags;
            int from = joins ? parts.remove(parts.size() - 1).from : length;
            length += count;
            parts.add(new Part(from, length, flags));
        }
    }

    /** Leaves it empty. */
    void drainTo(Sink sink) throws IOException {
        for (Part part : parts) {
            sink.write(bytes.slice(part.from, part.to - part.from), part.flags);
        }
        parts.clear();
        length = 0;
    }
}
