package io.kestrel.node.port;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.raft.Replica;
import io.kestrel.stream.serve.AccountFeed;
import io.kestrel.stream.serve.Feed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One client's link to this node, and what is queued for it. */
public final class CallerSession {
    /** A client that reads nothing is dropped at this point. It is well above every window. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** With this much waiting its link is not read, and with this much unanswered its frames wait. */
    private static final int WINDOW_BYTES = 256 << 10;

    private static final int WINDOW_FRAMES = 64;
    private static final int MAX_CAUSE_CHARS = 1_000;
    private static final long MAX_UNANSWERED_BYTES = 128 << 20;

    /** What a request costs to keep, apart from its body. */
    private static final int OVERHEAD_BYTES = 256;

    // What work is taken to cost the loop.
    private static final long NS_PER_JOB = 5_000;
    private static final long NS_PER_BYTE = 5;
    private static final long NS_PER_REQUEST = 20_000;

    private record Waiting(DirectBuffer frame, Consumer<DirectBuffer> handler) {}

    public final Link link;
    public final KeyShare share;
    public final List<Feed> feeds = new ArrayList<>();
    public final Map<Long, AccountFeed> accountFeeds = new LinkedHashMap<>();

    /** The items are a copy. */
    public record WaitingBatch(DirectBuffer items, long arrivedNs) {}

    /** A gateway's batches that are waiting for room in the log. */
    public final Deque<WaitingBatch> batches = new ArrayDeque<>();

    long heardNs;
    boolean watching;

    /** What a watcher was last told of the lead. */
    NodeMessage.@Nullable Leadership told;

    public boolean submitting;
    boolean replicating;

    /** Bytes of its batches, blocks and calls that are not yet answered. */
    public long unansweredBytes;

    public long sentBytes;

    private final Writer out;
    private final KeyShares shares;
    private final Deque<Waiting> frames = new ArrayDeque<>();
    private final Deque<Runnable> queries = new ArrayDeque<>();
    private final Set<Long> awaitingLog = new LinkedHashSet<>();
    private long waitingBytes;
    private long heldBytes;
    private boolean due;
    private boolean paused;
    private boolean heldBack;
    private boolean closed;

    CallerSession(Link link, Writer out, KeyShares shares) {
        this.link = link;
        this.out = out;
        this.shares = shares;
        this.share = shares.of(link.identity());
        share.sessions.add(this);
    }

    public void send(NodeMessage message) {
        if (link.queuedBytes() > MAX_QUEUED_BYTES) {
            close();
            return;
        }
        if (message instanceof NodeMessage.Rejected rejected && rejected.cause().length() > MAX_CAUSE_CHARS) {
            // A cause may quote what the caller sent.
            message = new NodeMessage.Rejected(rejected.call(), rejected.cause().substring(0, MAX_CAUSE_CHARS) + "...");
        }
        link.send(NodeMessage.CODEC.write(message, out.clear()).view());
        sentBytes += out.length();
        share.onSent(out.length());
    }

    /** Counts a request against what the link may have unanswered. It is owed an {@link #onAnswered}. */
    public void charge(int bodyBytes) {
        if (bodyBytes > Replica.MAX_BODY_BYTES) {
            throw new MalformedException("a request is at most " + Replica.MAX_BODY_BYTES + " bytes");
        }
        unansweredBytes += bodyBytes + OVERHEAD_BYTES;
        if (unansweredBytes > MAX_UNANSWERED_BYTES) {
            throw new MalformedException("more than " + MAX_UNANSWERED_BYTES + " bytes are unanswered");
        }
    }

    public void onAnswered(int bodyBytes) {
        unansweredBytes -= bodyBytes + OVERHEAD_BYTES;
    }

    /** Counts an answer that is kept back against the link's window, and returns what sends it. */
    public Consumer<NodeMessage> hold(int bodyBytes) {
        heldBytes += bodyBytes + OVERHEAD_BYTES;
        return answer -> {
            heldBytes -= bodyBytes + OVERHEAD_BYTES;
            if (!closed) {
                send(answer);
            }
        };
    }

    /** Has a frame handled in the key's own time. */
    void defer(DirectBuffer frame, Consumer<DirectBuffer> handler) {
        share.requireRoomToWait();
        frames.add(new Waiting(Writer.copyOf(frame), handler));
        countWaiting(frame.capacity() + OVERHEAD_BYTES);
        if (!paused && (frames.size() > WINDOW_FRAMES || waitingBytes > WINDOW_BYTES)) {
            paused = true;
            link.pauseReads(true);
        }
        queue();
    }

    /** Puts back the frame that is being handled. It and those behind it wait for {@link #release}. */
    void holdBack(DirectBuffer frame, Consumer<DirectBuffer> handler) {
        frames.addFirst(new Waiting(frame, handler));
        countWaiting(frame.capacity() + OVERHEAD_BYTES);
        heldBack = true;
    }

    void release() {
        heldBack = false;
    }

    /** Has a query that has just come passed on once the machine is at rest, since vetting it reads the machine too. */
    public void deferCall(NodeMessage.Call call, Consumer<NodeMessage.Call> handler) {
        var kept = new NodeMessage.Call(call.call(), call.query(), Writer.copyOf(call.body()));
        charge(kept.body().capacity());
        deferQuery(() -> {
            onAnswered(kept.body().capacity());
            handler.accept(kept);
        });
    }

    /** Has a confirmed query answered in the key's own time, with the machine at rest. */
    public void deferQuery(Runnable answer) {
        queries.add(answer);
        queue();
    }

    /** Wraps the answer to an operator's request that waits for the log, so that it fails if the lead is lost first. */
    public <T> Consumer<T> whileLeading(long call, Consumer<T> answer) {
        awaitingLog.add(call);
        return outcome -> {
            awaitingLog.remove(call);
            answer.accept(outcome);
        };
    }

    /** Its requests will not be answered: it sends them again to the next leader. An operator must be told to. */
    public void forgetRequests() {
        for (long call : closed ? List.<Long>of() : List.copyOf(awaitingLog)) {
            send(new NodeMessage.Rejected(call, "the node has lost the lead, so this may or may not take effect"));
        }
        awaitingLog.clear();
        batches.clear();
        queries.clear();
        unansweredBytes = 0;
        heldBytes = 0;
    }

    boolean canWork(boolean machineAtRest) {
        return heldBytes < WINDOW_BYTES
                && (queries.isEmpty()
                        ? frames.isEmpty() || (!heldBack && unansweredBytes < WINDOW_BYTES)
                        : machineAtRest);
    }

    /** Does one job, and returns an estimate of its cost. */
    long work() {
        long bytes = -sentBytes - heldBytes;
        long unansweredBefore = unansweredBytes;
        try {
            if (!queries.isEmpty()) {
                queries.remove().run();
            } else if (!frames.isEmpty()) {
                Waiting next = frames.remove();
                countWaiting(-next.frame.capacity() - OVERHEAD_BYTES);
                bytes += next.frame.capacity();
                next.handler.accept(next.frame);
            }
        } catch (RuntimeException e) {
            link.fail(e);
            close();
        }
        if (paused && frames.isEmpty()) {
            paused = false;
            link.pauseReads(false);
        }
        due = false;
        queue();
        return NS_PER_JOB
                + (bytes + sentBytes + heldBytes) * NS_PER_BYTE
                + (unansweredBytes > unansweredBefore ? NS_PER_REQUEST : 0);
    }

    int subscriptions() {
        return closed ? 0 : feeds.size();
    }

    long unreadBytes() {
        return closed ? 0 : link.queuedBytes();
    }

    public void close() {
        dropWork();
        link.close();
    }

    private void dropWork() {
        closed = true;
        frames.clear();
        countWaiting(-waitingBytes);
        queries.clear();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Closing the link again would drop its last frames, which may say why it was closed. */
    void onClosed() {
        dropWork();
        share.sessions.remove(this);
    }

    public void closeAsRevoked() {
        send(NodeMessage.Rejected.REVOKED);
        close();
    }

    public Scope scope() {
        return link.identity().scope();
    }

    /** Closes the link of a caller whose key does not allow what it sent. */
    public void require(boolean allowed, String what) {
        if (!allowed) {
            throw new MalformedException("a " + scope() + " key may not " + what);
        }
    }

    private void countWaiting(long bytes) {
        waitingBytes += bytes;
        share.countWaiting(bytes);
    }

    private void queue() {
        if (!due && !closed && !(frames.isEmpty() && queries.isEmpty())) {
            due = true;
            shares.onDue(this);
        }
    }
}
