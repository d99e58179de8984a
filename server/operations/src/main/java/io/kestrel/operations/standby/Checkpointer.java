package io.kestrel.operations.standby;

import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes a copy's checkpoints, so that a promotion has little to replay. It runs between the steps of applying, and waits for no disk. */
final class Checkpointer {
    private static final int CHUNKS_A_STEP = 4;

    private record Draft(Disk.Appender file, Iterator<ByteBuffer> chunks) {}

    private final Copy copy;
    private final Disk disk;
    private final long everyBytes;
    private final long budgetBytes;
    private final Deque<Draft> drafts = new ArrayDeque<>();

    /** What the checkpoint under way makes needless. */
    private final Map<Reel<?>, Long> unneeded = new HashMap<>();

    private CompletableFuture<?> writing = CompletableFuture.completedFuture(true);
    private long takenAtBytes;
    private long stateBytes;
    private boolean committing;

    /** {@code disk} is the copy's folder. */
    Checkpointer(Copy copy, Disk disk, long everyBytes, long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.copy = copy;
        this.disk = disk;
        this.everyBytes = everyBytes;
    }

    void step() throws IOException {
        if (!writing.isDone()) {
            return;
        }
        writing.join();
        if (!drafts.isEmpty()) {
            writeSome(drafts.getFirst());
        } else if (committing) {
            committing = false;
            copy.checkpointNumber++;
            unneeded.clear();
        } else if (!unneeded.isEmpty()) {
            committing = true;
            inBackground(this::commit);
        } else if (copy.appliedBytes - takenAtBytes >= Math.max(everyBytes, stateBytes / 4)
                || copy.canShrink(budgetBytes)) {
            begin();
        }
    }

    /** Afterwards nothing more is written to the copy's folder. */
    void stop() throws IOException {
        writing.join();
        for (Draft draft : drafts) {
            draft.file.close();
        }
    }

    private void begin() throws IOException {
        takenAtBytes = copy.appliedBytes;
        stateBytes = 0;
        TwinFile next = copy.stateFolder(copy.checkpointNumber + 1);
        next.deleteFolders();
        Disk folder = disk.folder(next.first().getFileName().toString());
        for (Copy.Part part : copy.parts.values()) {
            drafts.add(new Draft(folder.createBulk(part.group), part.mirror.snapshot()));
            unneeded.put(part.log.pieces, part.mirror.index());
        }
        copy.streams().forEach((stream, reel) -> unneeded.put(reel, copy.unneededId(stream)));
    }

    private void writeSome(Draft draft) {
        List<ByteBuffer> chunks = new ArrayList<>();
        while (chunks.size() < CHUNKS_A_STEP && draft.chunks.hasNext()) {
            ByteBuffer chunk = draft.chunks.next();
            stateBytes += chunk.remaining();
            chunks.add(ByteBuffer.allocate(chunk.remaining()).put(chunk).flip());
        }
        boolean last = !draft.chunks.hasNext();
        if (last) {
            drafts.removeFirst();
        }
        inBackground(() -> {
            for (ByteBuffer chunk : chunks) {
                draft.file.append(chunk);
            }
            if (last) {
                draft.file.finish();
            }
        });
    }

    private void commit() throws IOException {
        TwinFile next = copy.stateFolder(copy.checkpointNumber + 1);
        DurableFiles.sync(next.first());
        for (String group : copy.parts.keySet()) {
            next.resolve(group).duplicate();
        }
        for (Map.Entry<Reel<?>, Long> reel : unneeded.entrySet()) {
            reel.getKey().syncAfter(reel.getValue());
        }
        copy.writeCheckpoint(copy.checkpointNumber + 1);
        copy.stateFolder(copy.checkpointNumber).deleteFolders();
        for (Map.Entry<Reel<?>, Long> reel : unneeded.entrySet()) {
            reel.getKey().dropThrough(reel.getValue());
        }
    }

    private void inBackground(Worker.Job job) {
        writing = CompletableFuture.runAsync(() -> {
            try {
                job.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
