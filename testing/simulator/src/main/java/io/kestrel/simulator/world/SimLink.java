package io.kestrel.simulator.world;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a connection. */
public final class SimLink implements Link {
    private static final long CONNECT_TIMEOUT_NS = World.SECONDS;
    /** A killed JVM frees its memory before it closes its sockets. */
    private static final long LONGEST_DEATH_NS = 600 * World.MILLIS;

    private enum State {
        CONNECTING,
        OPEN,
        CLOSED
    }

    private final World world;
    private final SimProcess process;
    private final SimHost remote;
    private final Identity identity;
    private final SimProcess.Port port;
    private final SimWire out;
    private final SimWire in;
    private final List<byte[]> unflushed = new ArrayList<>();
    private long unflushedBytes;
    private long unhurriedFrames;
    private State state = State.CONNECTING;
    private @Nullable SimLink peer;
    private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
    private @Nullable SimAgent agent;
    private boolean owesReset;
    private boolean tied;

    private SimLink(
            World world,
            SimProcess process,
            SimHost remote,
            Identity identity,
            SimProcess.Port port,
            SimWire out,
            SimWire in) {
        this.world = world;
        this.process = process;
        this.remote = remote;
        this.identity = identity;
        this.port = port;
        this.out = out;
        this.in = in;
        process.links().add(this);
    }

    static SimLink dial(World world, SimProcess process, Address address, Identity identity, Listener listener) {
        SimHost remote = world.network().hostAt(address);
        SimLink link = new SimLink(
                world,
                process,
                remote,
                identity,
                new SimProcess.Port(MAX_FRAME_BYTES, listener),
                new SimWire(world, process.host(), remote, remote),
                new SimWire(world, remote, process.host(), remote));
        link.signal(link.out, () -> link.knock(address));
        world.after(CONNECT_TIMEOUT_NS, () -> process.post(link::giveUpIfConnecting));
        return link;
    }

    public SimHost local() {
        return process.host();
    }

    /** The other end, once the connection has been accepted. */
    public SimLink peer() {
        return requireNonNull(peer);
    }

    public SimHost remote() {
        return remote;
    }

    /** Holds what this end sends, so that it arrives after what newer links carry. */
    public void stall(long durationNs) {
        process.host().note("has a link to " + remote + " stall for " + durationNs / World.MILLIS + " ms");
        out.stallFor(durationNs);
    }

    /** Breaks the connection, losing some of what is in flight. Both ends learn of it. */
    public void reset() {
        process.host().note("has a link to " + remote + " break");
        out.loseSomeRest();
        in.loseSomeRest();
        signal(in, this::onReset);
        signal(out, this::resetPeer);
        out.sever();
        in.sever();
    }

    /** Loses everything from here on, and tells neither end. */
    public void silence() {
        process.host().note("has a link to " + remote + " go silent");
        out.loseSomeRest();
        out.sever();
        in.sever();
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        if (state == State.OPEN) {
            byte[] copy = new byte[length];
            frame.getBytes(offset, copy);
            world.trace().sent(this, copy);
            if (unflushed.isEmpty()) {
                process.flushAfterTurn(this);
            }
            unflushed.add(copy);
            unflushedBytes += length;
        }
    }

    /** A simulated loop has time for every link in every turn, so such a frame is only counted. */
    @Override
    public void sendUnhurried(DirectBuffer frame) {
        unhurriedFrames++;
        send(frame);
    }

    public long unhurriedFrames() {
        return unhurriedFrames;
    }

    @Override
    public long queuedBytes() {
        return unflushedBytes
                + Math.max(0, out.undeliveredBytes() - world.network().socketBufferBytes());
    }

    @Override
    public int arrivingBytes() {
        return in.arrivingBytes();
    }

    @Override
    public void pauseReads(boolean paused) {
        in.pauseReads(paused && state != State.CLOSED);
    }

    @Override
    public boolean isUnacknowledged() {
        return !remote.isPowered();
    }

    @Override
    public Identity identity() {
        return identity;
    }

    @Override
    public void close() {
        closeBecause("closed here");
    }

    @Override
    public void tieToProcess() {
        tied = true;
    }

    public boolean isTied() {
        return tied;
    }

    /** The process is being stopped by a signal. */
    void interrupt() {
        if (tied) {
            closeBecause("interrupted");
        }
    }

    /** Has an agent read this link, or else the loop again. */
    void leaveTo(@Nullable SimAgent reader) {
        agent = reader;
        if (reader == null && !unread.isEmpty()) {
            process.post(this::readAll);
        }
    }

    void readAll() {
        while (!unread.isEmpty()) {
            readNext();
        }
    }

    void flush() {
        if (!unflushed.isEmpty()) {
            long delayNs = world.network().drawDelayNs();
            for (byte[] frame : unflushed) {
                out.carry(delayNs, frame.length, () -> peer().onArrival(frame));
            }
            unflushed.clear();
            unflushedBytes = 0;
        }
    }

    /** The process has died. Some of what it sent is still on its way. */
    void orphan() {
        forget();
        if (world.chance(0.5)) {
            out.loseSomeRest();
        }
        if (process.host().isPowered()) {
            out.carry(
                    tied ? world.network().drawDelayNs() : world.spread(100 * World.MICROS, LONGEST_DEATH_NS),
                    0,
                    this::resetPeer);
        } else {
            owesReset = true;
        }
    }

    /** Runs at the remote host, when this end's first packet gets there. */
    private void knock(Address address) {
        SimProcess server = remote.process();
        SimProcess.Port listening = server == null ? null : server.port(address);
        if (server != null && listening != null) {
            SimLink accepted = new SimLink(world, server, process.host(), identity, listening, in, out);
            accepted.peer = this;
            peer = accepted;
            signal(in, () -> process.post(this::open));
            server.post(accepted::open);
        } else if (remote.isPowered()) {
            signal(in, () -> process.post(() -> closeBecause("connection refused")));
        }
    }

    private void open() {
        if (state == State.CONNECTING) {
            state = State.OPEN;
            port.listener().onOpen(this);
        }
    }

    private void giveUpIfConnecting() {
        if (state == State.CONNECTING) {
            closeBecause("connection timed out");
        }
    }

    private void onArrival(byte[] frame) {
        if (state != State.CLOSED) {
            unread.add(frame);
            if (agent != null) {
                agent.wake();
            } else {
                process.post(this::readNext);
            }
        } else if (owesReset && process.host().isPowered()) {
            owesReset = false;
            signal(out, this::resetPeer);
        }
    }

    private void readNext() {
        if (!unread.isEmpty()) {
            deliver(unread.remove());
        }
    }

    private void deliver(byte[] frame) {
        if (state != State.OPEN) {
            return;
        }
        if (frame.length > port.maxFrameBytes()) {
            throw new IllegalStateException(remote + " sent a frame of " + frame.length + " bytes");
        }
        DirectBuffer buffer = new UnsafeBuffer(frame);
        world.trace().received(this, buffer);
        try {
            port.listener().onFrame(this, buffer);
        } catch (MalformedException e) {
            process.log("malformed frame from " + remote + ": " + e.getMessage());
            closeBecause(String.valueOf(e.getMessage()));
        } finally {
            world.trace().handled(this);
        }
        Arrays.fill(frame, (byte) 0xDB); // Exposes a listener that keeps the frame.
    }

    private void resetPeer() {
        if (peer != null) {
            peer.onReset();
        }
    }

    private void onReset() {
        process.post(() -> {
            readAll();
            closeBecause("closed by the peer");
        });
    }

    private void closeBecause(String cause) {
        if (state != State.CLOSED) {
            flush();
            if (out.undeliveredBytes() > 0 && world.network().drawLinger()) {
                stall(world.spread(200 * World.MILLIS, 4 * World.SECONDS));
            }
            forget();
            signal(out, this::resetPeer);
            process.post(() -> port.listener().onClose(this, cause));
        }
    }

    private void forget() {
        state = State.CLOSED;
        in.pauseReads(false);
        process.links().remove(this);
    }

    private void signal(SimWire wire, Runnable arrival) {
        wire.carry(world.network().drawDelayNs(), 0, arrival);
    }
}
