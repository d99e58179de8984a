package io.kestrel.lab.bare;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Copies what arrives to two followers and its own log, and passes it on once any two of the three have synced it. */
final class BareLeader {
    private static final long RETRY_MS = 1;

    /** One end of a step on a trade's path, on which each order takes this many bytes. */
    record Step(BareWire wire, int orderBytes) {
        void sendThrough(long orders) throws IOException {
            wire.sendThrough(orders * orderBytes);
        }

        long receive() throws IOException {
            return wire.receive() / orderBytes;
        }
    }

    private interface Source {
        void read() throws IOException;
    }

    private final Selector selector;
    private final BareLog log;
    private final List<BareWire> followers;
    private final List<Input> inputs = new ArrayList<>();

    // Guarded by this.
    private final long[] acknowledgedBytes = new long[2];
    private long syncedBytes;

    private volatile long appendedBytes;
    private volatile @Nullable Thread writer;

    BareLeader(Selector selector, BareLog log, BareWire first, BareWire second) throws IOException {
        this.selector = selector;
        this.log = log;
        followers = List.of(first, second);
        watch(first, () -> onAcknowledged(0, first.receiveAcknowledgements()));
        watch(second, () -> onAcknowledged(1, second.receiveAcknowledgements()));
    }

    /** Passes orders on when they are committed. */
    void commit(Step from, Step to) throws IOException {
        add(new Input(from, to, true));
    }

    /** Passes orders on as they arrive. What comes back is behind them in the log, so its commit covers theirs. */
    void relay(Step from, Step to) throws IOException {
        add(new Input(from, to, false));
    }

    /** Serves the sockets until it is interrupted. */
    void serve() throws IOException {
        while (!Thread.currentThread().isInterrupted()) {
            selector.select(RETRY_MS);
            long beforeBytes = appendedBytes;
            for (SelectionKey key : selector.selectedKeys()) {
                ((Source) key.attachment()).read();
            }
            selector.selectedKeys().clear();
            passOn();
            for (BareWire follower : followers) {
                follower.sendThrough(appendedBytes);
            }
            if (appendedBytes > beforeBytes) {
                LockSupport.unpark(writer);
            }
        }
    }

    /** Syncs the log, on a second thread, until it is interrupted. */
    void write() throws IOException {
        writer = Thread.currentThread();
        for (long doneBytes = 0; !Thread.currentThread().isInterrupted(); ) {
            if (doneBytes == appendedBytes) {
                LockSupport.park();
            } else {
                doneBytes = log.syncThrough(appendedBytes);
                onSynced(doneBytes);
            }
        }
    }

    private void add(Input input) throws IOException {
        inputs.add(input);
        input.to.wire().channel.configureBlocking(false);
        watch(input.from.wire(), () -> append(input, input.from.receive()));
    }

    private void watch(BareWire wire, Source source) throws IOException {
        wire.channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, source);
    }

    private synchronized void append(Input input, long orders) {
        appendedBytes += (orders - input.appended) * input.from.orderBytes();
        input.appended = orders;
        input.entryEnds.addLong(input.awaitsCommit ? appendedBytes : 0);
        input.entryOrders.addLong(orders);
    }

    private synchronized void onAcknowledged(int follower, long bytes) {
        acknowledgedBytes[follower] = bytes;
    }

    private synchronized void onSynced(long bytes) throws IOException {
        syncedBytes = bytes;
        passOn();
    }

    private synchronized void passOn() throws IOException {
        long slower = Math.min(acknowledgedBytes[0], acknowledgedBytes[1]);
        long quicker = Math.max(acknowledgedBytes[0], acknowledgedBytes[1]);
        long committedBytes = Math.max(slower, Math.min(quicker, syncedBytes));
        for (Input input : inputs) {
            while (!input.entryEnds.isEmpty() && input.entryEnds.peekLong() <= committedBytes) {
                input.entryEnds.removeLong();
                input.released = input.entryOrders.removeLong();
            }
            input.to.sendThrough(input.released);
        }
    }

    private static final class Input {
        final Step from;
        final Step to;
        final boolean awaitsCommit;

        // For each entry that waits: where it ends in the log, and how many orders have come with it and before it.
        final LongArrayQueue entryEnds = new LongArrayQueue();
        final LongArrayQueue entryOrders = new LongArrayQueue();

        long appended;
        long released;

        Input(Step from, Step to, boolean awaitsCommit) {
            this.from = from;
            this.to = to;
            this.awaitsCommit = awaitsCommit;
        }
    }
}
