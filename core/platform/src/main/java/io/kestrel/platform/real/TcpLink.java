package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.netty.channel.ChannelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The life of one connection: handshake, frames, close. */
final class TcpLink extends FrameReader implements Link, SocketBytes.Owner, Retirements.Holder {
    /** Below TCP's first retry, so that a trader soon tries another gateway than one whose machine is gone. */
    private static final long CONNECT_MS = 750;

    private static final long LINGER_MS = 2_000;

    /** Nothing that a read key may ask is long. */
    private static final int MAX_READERS_FRAME_BYTES = 16 << 10;

    private final TcpNetwork network;
    private final EventLoop loop;

    private final Link.Listener listener;
    private final String peer;
    private final long begunNs;
    private @Nullable SocketBytes wire;
    private @Nullable Handshake handshake;
    private @Nullable Identity identity;
    private @Nullable Identity origin;
    private @Nullable Future<?> deadline;
    private @Nullable Lifeline lifeline;
    private int maxFrameBytes;
    private int knownRules;
    private long openingNs;
    private boolean dialled;
    private boolean fromNode;
    private boolean fromInside;
    private boolean known;
    private boolean open;
    private boolean closed;
    private boolean dirty;
    private boolean unhurried;

    TcpLink(TcpNetwork network, EventLoop loop, int maxFrameBytes, Link.Listener listener, String peer) {
        super(network.scratch().frame);
        this.network = network;
        this.loop = loop;
        this.begunNs = loop.nanoTime();
        this.maxFrameBytes = maxFrameBytes;
        this.listener = listener;
        this.peer = peer;
    }

    /** Starts a link that the program asked for, and so must hear the end of. */
    void dial(Handshake client, Identity own) {
        known = true;
        dialled = true;
        identity = own;
        accept(client);
    }

    /** Starts a link that the program hears of only if the handshake succeeds. */
    void accept(Handshake side) {
        handshake = side;
        limitHandshake();
    }

    SocketBytes attach(int fd) {
        wire = new SocketBytes(fd, loop, network.scratch(), this);
        return wire;
    }

    void connect(@Nullable InetAddress from, InetSocketAddress to, Supplier<@Nullable SSLEngine> encryption) {
        try {
            attach(TcpSocket.open(to)).dial(from, to, encryption.get());
            after(CONNECT_MS, this::checkConnected);
        } catch (IOException | ChannelException | Tls.Unavailable e) {
            abort("cannot connect to " + peer + ": " + describe(e));
        }
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            String cause = "a frame of " + length + " bytes is over the limit of " + MAX_FRAME_BYTES;
            if (dialled) {
                throw new IllegalArgumentException(cause);
            }
            refuse("cannot answer: " + cause);
        } else if (open) {
            write(frame, offset, length);
        }
    }

    @Override
    public void sendUnhurried(DirectBuffer frame) {
        if (dirty || !open || frame.capacity() > MAX_FRAME_BYTES) {
            send(frame);
            return;
        }
        if (!unhurried) {
            network.markUnhurried(this);
            unhurried = true;
        }
        requireNonNull(wire).queue.addFrame(frame, 0, frame.capacity());
    }

    @Override
    public long queuedBytes() {
        return wire == null ? 0 : wire.queuedBytes();
    }

    @Override
    public long unsentBytes() {
        return wire == null ? 0 : wire.queuedBytes() + TcpInfo.unsentBytes(wire);
    }

    @Override
    public int arrivingBytes() {
        return partialBytes();
    }

    @Override
    public void pauseReads(boolean paused) {
        if (open) {
            requireNonNull(wire).pauseReads(paused);
        }
    }

    @Override
    public boolean isUnacknowledged() {
        return open && TcpInfo.isUnacknowledged(requireNonNull(wire));
    }

    @Override
    public long openingNs() {
        return openingNs;
    }

    @Override
    public int knownRules() {
        return knownRules;
    }

    @Override
    public Identity identity() {
        return requireNonNull(identity);
    }

    @Override
    public Identity origin() {
        return requireNonNull(origin);
    }

    @Override
    public void onRetired() {
        close();
    }

    @Override
    public void tieToProcess() {
        if (open) {
            try {
                requireNonNull(wire).flush();
                lifeline = new Lifeline(loop, wire, () -> abort("closed by " + peer + ", or by a signal"));
                network.tied.add(this);
            } catch (IOException e) {
                onEnd(e);
            }
        }
    }

    @Override
    public void close() {
        if (open && lifeline == null) {
            closeGently("closed by this end");
        } else {
            abort("closed by this end");
        }
    }

    /** What a replica or a server sends is part of the cluster's own work, where a fault must not be passed over. */
    @Override
    public void fail(RuntimeException fault) {
        if (fault instanceof MalformedException) {
            refuse(String.valueOf(fault.getMessage()));
        } else if (!dialled && !fromNode) {
            refuse("it caused " + fault + " at "
                    + Arrays.stream(fault.getStackTrace()).limit(5).toList());
        } else {
            throw fault;
        }
    }

    @Override
    public String toString() {
        return identity == null ? peer : identity.subject() + " at " + peer;
    }

    @Nullable
    SocketBytes wire() {
        return wire;
    }

    boolean isDialled() {
        return dialled;
    }

    boolean isClosed() {
        return closed;
    }

    void flush() {
        dirty = false;
        requireNonNull(wire).flush();
    }

    void flushInto(WriteBatch batch) {
        dirty = false;
        requireNonNull(wire).flushInto(batch);
    }

    /** Its unhurried frames have waited their turn, unless a later frame has taken them along. */
    void hurry() {
        unhurried = false;
        if (queuedBytes() > 0) {
            wantFlush();
        }
    }

    void abort(String cause) {
        end(cause);
        cancelDeadline();
        if (wire != null) {
            wire.close();
        }
    }

    @Override
    public void onConnected() {
        limitHandshake();
        requireNonNull(handshake).start(this::write);
    }

    @Override
    public void onBytes(ByteBuffer bytes) {
        try {
            readFrames(bytes);
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    @Override
    public boolean isOutsider() {
        return !dialled && !fromInside;
    }

    @Override
    public void wantFlush() {
        if (!dirty) {
            network.markDirty(this);
            dirty = true;
        }
    }

    @Override
    public void awaitLentOutput() {
        network.unwritten.awaitLent(requireNonNull(wire));
    }

    @Override
    public void onEnd(@Nullable IOException failure) {
        String tlsFailure = failure == null ? null : Tls.explain(failure);
        if (tlsFailure != null && !known && !closed) {
            network.logPeer("closing the link with " + peer + ": " + tlsFailure);
        }
        if (failure == null) {
            abort("closed by " + peer);
        } else if (requireNonNull(wire).isConnecting()) {
            abort("cannot connect to " + peer + ": " + describe(failure));
        } else {
            abort("the link to " + peer + " failed: " + (tlsFailure != null ? tlsFailure : describe(failure)));
        }
    }

    @Override
    public void onClosed() {
        end("closed by this end");
        dropPartialFrame();
        if (lifeline != null) {
            lifeline.release();
            network.tied.remove(this);
        }
        if (!dialled) {
            network.onAcceptedClosed(this, identity);
            if (origin != null) {
                loop.retirements().remove(origin, this);
            }
        }
    }

    @Override
    boolean wantsFrames() {
        return !closed && loop.isRunning();
    }

    @Override
    int maxFrameBytes() {
        return open ? maxFrameBytes : Handshake.MAX_FRAME_BYTES;
    }

    @Override
    void onFrame(DirectBuffer frame) {
        if (open) {
            try {
                listener.onFrame(this, frame);
            } catch (Exception thrown) {
                // A listener in another language can throw one, and it must not pass for the socket's.
                if (thrown instanceof IOException undeclared) {
                    throw new UncheckedIOException(undeclared);
                }
                throw thrown;
            }
            return;
        }
        onProven(requireNonNull(handshake).onFrame(frame, this::write));
    }

    void resumeHandshake() {
        try {
            if (handshake != null) {
                onProven(handshake.resume(this::write));
            }
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    private void onProven(@Nullable Identity proven) {
        if (proven != null) {
            origin = requireNonNull(handshake).origin();
            knownRules = handshake.knownRules();
            if (!dialled) {
                loop.retirements().add(origin, this);
            }
            fromInside = proven.scope().isInside();
            identity = proven;
            fromNode = proven.scope() == Scope.NODE;
            if (!dialled && proven.scope() == Scope.READ) {
                maxFrameBytes = Math.min(maxFrameBytes, MAX_READERS_FRAME_BYTES);
            }
            handshake = null;
            known = true;
            open = true;
            openingNs = loop.nanoTime() - begunNs;
            cancelDeadline();
            listener.onOpen(this);
        }
    }

    /** The innermost message, without the name of the system call that Netty puts before it. */
    static String describe(Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        String message = root.getMessage();
        return message == null
                ? root.getClass().getSimpleName()
                : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
    }

    private void refuse(String cause) {
        if (handshake != null) {
            handshake.refuse(cause, this::write);
        }
        if (open || !known) {
            network.logPeer("closing the link with " + this + ": " + cause);
        }
        closeGently(cause);
    }

    private void write(byte[] frame) {
        write(new UnsafeBuffer(frame), 0, frame.length);
    }

    private void write(DirectBuffer frame, int offset, int length) {
        wantFlush();
        requireNonNull(wire).queue.addFrame(frame, offset, length);
    }

    /** A busy loop may not yet have looked at a socket that has connected. */
    private void checkConnected() {
        if (requireNonNull(wire).remoteAddress() == null) {
            abort("cannot connect to " + peer + ": no answer in " + CONNECT_MS + " ms");
        }
    }

    private void limitHandshake() {
        abortAfter(network.handshakeMs(), "the handshake with " + peer + " took over " + network.handshakeMs() + " ms");
    }

    private void closeGently(String cause) {
        if (!closed) {
            end(cause);
            requireNonNull(wire).finish();
            wantFlush();
            abortAfter(LINGER_MS, cause);
        }
    }

    private void end(String cause) {
        if (!closed && known) {
            loop.execute(() -> listener.onClose(this, cause));
        }
        closed = true;
        open = false;
        handshake = null;
    }

    private void abortAfter(long delayMs, String cause) {
        after(delayMs, () -> abort(cause));
    }

    private void after(long delayMs, Runnable action) {
        cancelDeadline();
        deadline = loop.netty().schedule(action, delayMs, TimeUnit.MILLISECONDS);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }
}
