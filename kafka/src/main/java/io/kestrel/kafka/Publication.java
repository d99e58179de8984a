package io.kestrel.kafka;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.stream.Receiver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One fence's session, as both the loop and the publishing threads see it. */
final class Publication {
    /** Far above a publisher's window. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** About a publisher's window. Nothing is sent during a commit, so a refill is faster with fewer of them. */
    private static final int MAX_MESSAGES_A_TRANSACTION = 200_000;

    private static final long WAKE_MS = 10;

    private final Epoch epoch;
    private final Receiver.Session session;
    private final Executor loop;
    private final BlockingQueue<Block> blocks = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean over;
    private volatile @Nullable Position tail;
    private volatile long endOffset;
    private volatile long consumedId;

    Publication(Epoch epoch, Receiver.Session session, Executor loop) {
        this.epoch = epoch;
        this.session = session;
        this.loop = loop;
    }

    Epoch epoch() {
        return epoch;
    }

    boolean isOver() {
        return over;
    }

    /** Whether the fence has been answered, and the session goes on. */
    boolean isPublishing() {
        return tail != null && !over;
    }

    /** An offset that Kafka's log has reached, unless it has lost its tail. */
    long endOffset() {
        return endOffset;
    }

    /** On the loop. */
    void abandon() {
        over = true;
    }

    /** On the loop. */
    void append(Block block) {
        if (block.count() == 0) {
            // Behind a transaction it stays unanswered, or a stuck commit would look like progress.
            if (queuedBytes.get() == 0) {
                report();
            }
        } else if (queuedBytes.addAndGet(block.messages().capacity()) > MAX_QUEUED_BYTES) {
            fail("more than " + MAX_QUEUED_BYTES + " bytes are waiting for Kafka");
        } else {
            blocks.add(block.copy());
        }
    }

    /** Waits for a quorum round that starts after this call. False if the session ends first. */
    boolean confirmLeadership() throws InterruptedException {
        var confirmed = new CountDownLatch(1);
        tell(() -> session.confirmLeadership(confirmed::countDown));
        while (!over) {
            if (confirmed.await(WAKE_MS, TimeUnit.MILLISECONDS)) {
                return true;
            }
        }
        return false;
    }

    /** Whatever has been appended, up to a transaction's worth. Waits a moment, and may return nothing. */
    List<Block> take() throws InterruptedException {
        List<Block> taken = new ArrayList<>();
        long messages = 0;
        for (Block block = blocks.poll(WAKE_MS, TimeUnit.MILLISECONDS); block != null; ) {
            taken.add(block);
            messages += block.count();
            block = messages < MAX_MESSAGES_A_TRANSACTION ? blocks.poll() : null;
        }
        return taken;
    }

    void onCommitted(List<Block> committed, Position newTail, long newEndOffset) {
        tail = newTail;
        endOffset = newEndOffset;
        committed.forEach(block -> queuedBytes.addAndGet(-block.messages().capacity()));
        report();
    }

    void onConsumed(long id) {
        consumedId = id;
    }

    void fail(String cause) {
        tell(() -> {
            over = true;
            session.onFailure(cause);
        });
    }

    private void report() {
        tell(() -> {
            Position held = tail;
            if (held != null) {
                session.onTail(held, Math.min(consumedId, held.id()), Pressure.NONE);
            }
        });
    }

    private void tell(Runnable callback) {
        loop.execute(() -> {
            if (!over) {
                callback.run();
            }
        });
    }
}
