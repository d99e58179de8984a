package io.kestrel.gateway;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Pulse;
import io.kestrel.client.ReportCursor;
import io.kestrel.client.Timers;
import io.kestrel.gateway.session.BaseSession;
import io.kestrel.gateway.session.BrokerPort;
import io.kestrel.gateway.session.Overrun;
import io.kestrel.gateway.session.RangeSession;
import io.kestrel.gateway.session.Session;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The binary protocol: turns one link's frames into calls of its session, and back. */
final class BinaryConnection implements BrokerPort {
    private static final long LOGON_NS = 5_000_000_000L;

    private static final long REASSURE_NS = 250_000_000;

    /** Buffers that the connections of a loop share, so that they stay in the cache. */
    record Scratch(Reader in, Writer out, Request request) {
        Scratch() {
            this(new Reader(), new Writer(), new Request());
        }
    }

    private final Platform platform;
    private final Sessions sessions;
    private final Scratch scratch;
    private final Link link;
    private final Polls.Socket socket;
    private final HeldFrames held;
    private final Overrun overrun = new Overrun();
    private final long openedNs;
    private final Timers.Deadline logonDeadline;
    private @Nullable BaseSession session;
    private @Nullable Pulse pulse;
    private boolean hasClock;
    private boolean paused;

    /** Whether frames are read in spite of a pause, and held. */
    private boolean readsAhead;

    private boolean deaf;
    private boolean linkClosed;
    private boolean reassuring;
    private boolean lastWasLate;
    private boolean closed;

    BinaryConnection(
            Platform platform, Sessions sessions, Scratch scratch, Link link, Polls.Socket socket, HeldFrames held) {
        this.socket = socket;
        this.held = held;
        this.platform = platform;
        this.sessions = sessions;
        this.scratch = scratch;
        this.link = link;
        this.openedNs = platform.nanoTime() - link.openingNs();
        this.logonDeadline = sessions.timers()
                .deadline(platform.nanoTime() + LOGON_NS, () -> end(CloseCause.SILENT, "no logon came in time"));
    }

    void onFrame(DirectBuffer frame) {
        long arrivedNs = socket.onRead();
        if (pulse != null) {
            pulse.heard();
        }
        if (readsAhead) {
            overrun.onRead(frame.capacity());
            if (!overrun.drops(held.hasRoomFor(frame.capacity()))) {
                held.add(frame);
            } else if (!paused && held.isEmpty()) {
                overrun.onDrained(requireNonNull(session), platform.nanoTime());
            }
            listenAsNeeded();
        } else {
            take(frame, arrivedNs);
        }
    }

    private void take(DirectBuffer frame, long arrivedNs) {
        try {
            if (session == null) {
                logOn(frame, arrivedNs);
            } else {
                trade(frame, session, arrivedNs);
            }
        } catch (MalformedException e) {
            end(CloseCause.MALFORMED, String.valueOf(e.getMessage()));
        }
    }

    private void takeHeld() {
        while (!paused && !held.isEmpty()) {
            // No later than any of them came.
            take(held.take(), openedNs);
        }
        readsAhead = !held.isEmpty() || (readsAhead && paused) || overrun.hasDropped();
        listenAsNeeded();
        if (linkClosed && held.isEmpty()) {
            requireNonNull(session).finish(false);
        } else if (!paused) {
            overrun.onDrained(requireNonNull(session), platform.nanoTime());
        }
    }

    /** Only by reading a paused trader can one tell whether it has frozen, and that matters if its orders must then go. */
    private boolean isSilenceOwnDoing(BaseSession of, int heartbeatMs) {
        if (of.cancelsOnDisconnect()) {
            overrun.onTick(of, heartbeatMs, platform.nanoTime());
            readsAhead |= paused;
            if (readsAhead) {
                listenAsNeeded();
            }
        }
        return deaf && !link.isUnacknowledged();
    }

    private void listenAsNeeded() {
        boolean hasRoom = held.reserveRead(readsAhead);
        if (readsAhead && !hasRoom) {
            overrun.onFull();
        }
        deaf = readsAhead ? overrun.isDeaf(!hasRoom) : paused;
        socket.pause(deaf);
        link.pauseReads(deaf);
    }

    void onLinkClosed(String cause) {
        if (session == null) {
            end(CloseCause.SILENT, cause);
            return;
        }
        linkClosed = true;
        requireNonNull(pulse).stop();
        if (held.isEmpty()) {
            session.finish(false);
        } else {
            session.expectFinish();
        }
    }

    private void end(CloseCause cause, String detail) {
        if (session != null) {
            session.close(cause, detail);
        } else if (!closed) {
            close(new TraderMessage.Closed(cause, detail));
        }
    }

    @Override
    public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {
        // Only a trader who has named a clock needs to hear of deadlines.
        send(TraderMessage.CODEC.write(loggedOn, scratch.out.clear(), hasClock ? Integer.MAX_VALUE : 1));
        ((Session) requireNonNull(session)).sendReportsAfter(asked);
    }

    @Override
    public void onLoggedOn(TraderMessage.BrokerLoggedOn loggedOn) {
        send(loggedOn);
        ((RangeSession) requireNonNull(session)).sendReports();
    }

    @Override
    public void sendProgress(int group, long streamId) {
        send(groupFrame(group, streamId));
    }

    @Override
    public void sendReport(int group, long streamId, Reader report) {
        send(append(groupFrame(group, streamId), report));
    }

    @Override
    public void sendReport(long streamId, Reader report) {
        send(append(reportsFrame(streamId), report));
    }

    /** It may wait, at most until the next heartbeat takes it along. */
    @Override
    public void sendLateReport(long streamId, Reader report) {
        lastWasLate = true;
        link.sendUnhurried(append(reportsFrame(streamId), report).view());
    }

    private static Writer append(Writer frame, Reader report) {
        return frame.u8(report.remaining()).bytes(report.buffer(), report.position(), report.remaining());
    }

    @Override
    public void send(TraderMessage message) {
        send(TraderMessage.CODEC.write(message, scratch.out.clear()));
    }

    @Override
    public void close(TraderMessage.Closed cause) {
        closed = true;
        held.clear();
        logonDeadline.cancel();
        send(cause);
        link.close();
        if (pulse != null) {
            pulse.stop();
        }
    }

    @Override
    public void onFault(RuntimeException fault) {
        link.fail(fault);
    }

    @Override
    public long queuedBytes() {
        return link.queuedBytes();
    }

    @Override
    public long outstandingBytes() {
        return link.unsentBytes();
    }

    @Override
    public void pauseReads(boolean paused) {
        this.paused = paused;
        if (!paused) {
            overrun.onResumed();
        }
        listenAsNeeded();
        if (readsAhead && !paused) {
            requireNonNull(session).later(0, this::takeHeld);
        }
        if (paused && !reassuring) {
            reassure();
        }
    }

    /** A paused trader's probes are not read. */
    private void reassure() {
        reassuring = paused && !closed;
        if (reassuring) {
            beat(requireNonNull(session));
            sessions.timers().about(platform.nanoTime() + REASSURE_NS, this::reassure);
        }
    }

    private void logOn(DirectBuffer frame, long arrivedNs) {
        TraderMessage first = TraderMessage.CODEC.decode(frame);
        TraderMessage common = first instanceof TraderMessage.BrokerLogon brokers ? brokers.common() : first;
        if (!(common instanceof TraderMessage.Logon logon)) {
            throw new MalformedException("the first frame must be a logon");
        }
        logon.requireSupported();
        hasClock = logon.clockMs() != 0;
        logonDeadline.cancel();
        BaseSession started = first instanceof TraderMessage.BrokerLogon brokers
                ? sessions.logOn(link.identity(), link.origin(), brokers, this, openedNs)
                : sessions.logOn(link.identity(), link.origin(), logon, this, openedNs);
        session = started;
        pulse = new Pulse(
                platform,
                sessions.timers(),
                logon.heartbeatMs(),
                () -> beat(started),
                cause -> end(CloseCause.SILENT, cause));
        pulse.excuseSilenceWhile(() -> isSilenceOwnDoing(started, logon.heartbeatMs()));
        started.onClock(logon.clockMs(), arrivedNs, platform.nanoTime());
    }

    private void trade(DirectBuffer frame, BaseSession as, long arrivedNs) {
        Reader in = scratch.in.wrap(frame);
        if (in.u8() == TraderMessage.REQUESTS) {
            if (in.remaining() == 0) {
                as.onWaste();
            }
            while (in.remaining() > 0) {
                if (scratch.request.read(in).makerRate != 0 || scratch.request.takerRate != 0) {
                    throw new MalformedException("only order management may set a request's rates");
                }
                as.submitByOwnClock(scratch.request);
            }
            return;
        }
        TraderMessage message = TraderMessage.CODEC.decode(frame);
        if (message instanceof TraderMessage.Query query) {
            as.query(query.query(), reply -> send(new TraderMessage.Reply(query.call(), reply)));
        } else if (message instanceof TraderMessage.Probe) {
            beat(as);
            as.onWaste();
        } else if (message instanceof TraderMessage.Clock reading) {
            as.onClock(reading.clockMs(), arrivedNs, platform.nanoTime());
            as.onWaste();
        } else {
            throw new MalformedException("after its logon a trader sends only requests, queries, probes and its clock");
        }
    }

    private void beat(BaseSession of) {
        if (link.queuedBytes() == 0 || lastWasLate) {
            send(reportsFrame(of instanceof Session traders ? traders.streamId() : 0));
        }
    }

    private Writer reportsFrame(long streamId) {
        return scratch.out.clear().u8(TraderMessage.REPORTS).varint(streamId);
    }

    private Writer groupFrame(int group, long streamId) {
        return scratch.out.clear().u8(TraderMessage.GROUP_REPORTS).varint(group).varint(streamId);
    }

    private void send(Writer frame) {
        if (pulse != null) {
            pulse.sent();
        }
        lastWasLate = false;
        link.send(frame.view());
    }
}
