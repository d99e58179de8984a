package io.kestrel.gateway.text;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Pulse;
import io.kestrel.gateway.Polls;
import io.kestrel.gateway.session.BaseSession;
import io.kestrel.gateway.session.BrokerPort;
import io.kestrel.gateway.session.Overrun;
import io.kestrel.gateway.session.Session;
import io.kestrel.gateway.session.TraderPort;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.platform.real.Retirements;
import io.kestrel.platform.real.StrangerLimit;
import io.kestrel.platform.real.TcpInfo;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.TraderMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CodecException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The part of a text protocol's connection that is not about its messages: it reads only as fast as they are taken,
 * writes once a cycle, and makes sure that a symbol is known before its message is.
 *
 * @param <M> a decoded message
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public abstract class TextConnection<M> extends ChannelInboundHandlerAdapter implements TraderPort {
    private static final long LOGON_MS = 5_000;
    /** Until {@link #startPulse} nothing else notices a dead trader, and FIX first loads its session and replays reports. */
    private static final long ANSWER_MS = 30_000;

    private static final long LINGER_MS = 2_000;
    private static final int MESSAGES_PER_TURN = 64;
    private static final long TURN_NS = 1_000_000;
    /** Reading stops at once when this much waits, since on a busy loop the connection's turn may be many reads away. */
    private static final int PAUSE_BYTES = 4 << 10;
    /** More than the read that passes that can bring. But Netty reads a socket to its end once the peer has closed it. */
    private static final int OPEN_INBOX_BYTES = 256 << 10;

    private static final int GATHERED_BYTES = 16 << 10;

    /** Nothing tells of a socket's progress below its watermark, so a long queue is looked at this often. */
    private static final long QUEUE_WATCH_NS = 20_000_000;

    /** A trader who is not read, because it has read nothing for 30 s, is closed. */
    static final int STALL_WATCHES = 1_500;

    protected final TextServer server;

    private final Channel channel;
    private final long openedNs;
    private final Polls.Socket input;
    private final Inbox<M> inbox = new Inbox<>(this::decode);
    private final MemoryPool.Share held;
    private final Overrun overrun = new Overrun();
    private final Runnable turn = this::takeTurn;

    private @Nullable BaseSession session;
    private @Nullable Pulse pulse;
    /** What has been written since the channel was last given anything. */
    private @Nullable ByteBuf gathered;

    private int stalledWatches;
    /** What has been read since the session paused it, whether or not that made messages. */
    private long bytesWhilePaused;

    /** The earliest time at which the bytes that are being read can have come. */
    private long readingArrivedNs;

    /** Whether it reads far beyond the messages that it can take. */
    private boolean readsAhead;

    private boolean overflowed;
    private boolean inputEnded;
    private boolean greeted;
    private boolean queueWatched;
    private boolean endWatched;
    private boolean due;
    private boolean flushFollows;
    private boolean paused;
    private boolean awaitingListings;
    private boolean headLookedUp;
    /** So many of the inbox had come when the instruments were last asked for, so asking again cannot help them. */
    private int listedMessages;
    /** A worker may ask, to skip what is no longer wanted. */
    private volatile boolean closed;

    protected TextConnection(TextServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
        this.openedNs = server.loop().nanoTime() - TcpInfo.unacceptedNs(channel);
        this.input = server.polls().follow(openedNs);
        this.held = server.memory().unread().new Share();
        channel.closeFuture().addListener(gone -> countHeld());
        unlessGoneWithin(LOGON_MS, () -> {
            if (session == null) {
                end(CloseCause.SILENT, "no logon came in time");
            }
        });
    }

    /** Decodes a message when its turn has come. */
    protected abstract M decode(String text);

    /** Takes the first message. It calls {@link #logOn} or {@link #end}, or throws {@link MalformedException}. */
    protected abstract void onFirst(M message);

    /** Takes a later message. Throwing {@link MalformedException} ends the connection. */
    protected abstract void onMessage(M message);

    /** The symbol that a message names, or empty. */
    protected abstract String symbolOf(M message);

    /** Whether {@link #onMessage} may be called now. Call {@link #serveSoon} when that becomes so. */
    protected abstract boolean isReady();

    /** The earliest time at which the message that is being taken can have reached the socket. */
    protected final long arrivedNs() {
        return inbox.takenArrivalNs();
    }

    /** Runs after the messages of each turn. */
    protected void afterTurn() {}

    /** Whether a message that has been taken has yet to be submitted. */
    protected boolean holdsRequests() {
        return false;
    }

    /** Writes what the protocol can say about the end. */
    protected abstract void onClose(TraderMessage.Closed cause);

    /** Has the key checked. Perhaps only after this has returned, it opens the session and ousts the account's older connection. */
    protected final void logOn(String key, TraderMessage.Logon logon) {
        logOn(key, logon, proven -> server.sessions().logOn(proven.identity(), proven.origin(), logon, this, openedNs));
    }

    /** The same for a broker, if this is a port for one. */
    protected final void logOn(String key, TraderMessage.BrokerLogon logon, BrokerPort self) {
        logOn(
                key,
                logon.common(),
                proven -> server.sessions().logOn(proven.identity(), proven.origin(), logon, self, openedNs));
    }

    private void logOn(String key, TraderMessage.Logon logon, Function<Key, BaseSession> start) {
        logon.requireSupported();
        long arrivedNs = arrivedNs();
        long readNs = server.loop().nanoTime();
        Function<Key, BaseSession> open = identity -> {
            BaseSession started = start.apply(identity);
            started.onClock(logon.clockMs(), arrivedNs, readNs);
            return started;
        };
        CompletableFuture<Key> checked = server.loop().keys().check(key);
        if (checked.isDone()) {
            onChecked(checked, open);
        } else {
            var unused = checked.whenComplete((genuine, refusal) ->
                    server.loop().execute(() -> guard(() -> onChecked(checked, open))));
        }
    }

    private void onChecked(CompletableFuture<Key> checked, Function<Key, BaseSession> open) {
        if (closed) {
            return;
        }
        Key key;
        try {
            key = KeyCheck.outcome(checked);
        } catch (MalformedException e) {
            end(
                    KeyCheck.isTemporary(e) ? CloseCause.UNAVAILABLE : CloseCause.NOT_ALLOWED,
                    String.valueOf(e.getMessage()));
            return;
        }
        Identity identity = key.identity();
        endWhenRetired(key.origin());
        serveSoon();
        String refusal = channel.attr(TextServer.PLACE).get().logOn(identity);
        if (refusal.isEmpty()) {
            session = closed ? null : open.apply(key);
            unlessGoneWithin(ANSWER_MS, () -> {
                if (pulse == null && !inputEnded) {
                    end(CloseCause.UNAVAILABLE, "the logon could not be answered in time");
                }
            });
        } else {
            end(CloseCause.UNAVAILABLE, refusal);
        }
    }

    /** Only after a trader's logon. */
    protected final Session session() {
        return (Session) anySession();
    }

    /** A trader's or a broker's. */
    protected final BaseSession anySession() {
        return requireNonNull(session);
    }

    private void endWhenRetired(Identity origin) {
        Retirements.Holder holder = () -> end(CloseCause.NOT_ALLOWED, KeyCheck.RETIRED);
        server.loop().retirements().add(origin, holder);
        channel.closeFuture().addListener(gone -> server.loop().retirements().remove(origin, holder));
    }

    protected final void end(CloseCause cause, String detail) {
        if (session != null) {
            session.close(cause, detail);
        } else if (!closed) {
            close(new TraderMessage.Closed(cause, detail));
        }
    }

    /** The trader has sent its last message. Those that wait still get their turns, and then the session ends. */
    protected final void endInput() {
        inputEnded = true;
        if (pulse != null) {
            pulse.stop();
        }
        serveSoon();
    }

    /** After {@link #endInput}, whether every request is known to have been applied. */
    protected final boolean hasFinished() {
        return session == null ? !greeted : session.hasFinished() && !overrun.hasDropped();
    }

    /** Counts input that makes no message. A trader with too much of it is not read for a while. */
    public final void onIdleInput() {
        if (session != null) {
            session.onWaste();
        }
    }

    protected final boolean isClosed() {
        return closed;
    }

    /** From now on a trader who sends nothing for three intervals is closed. Any byte counts, as soon as it comes. */
    protected final void startPulse(int intervalMs, Runnable beat) {
        if (inputEnded) {
            return;
        }
        pulse = new Pulse(
                server.loop(),
                server.sessions().timers(),
                intervalMs,
                () -> {
                    if (session != null) {
                        guard(beat);
                    }
                },
                cause -> end(CloseCause.SILENT, cause));
        pulse.excuseSilenceWhile(() -> isSilenceOwnDoing(intervalMs));
    }

    /** Only by reading a paused trader can one tell whether it has frozen, and that matters if its orders must then go. */
    private boolean isSilenceOwnDoing(int intervalMs) {
        if (session != null && session.cancelsOnDisconnect()) {
            overrun.onTick(session, intervalMs, server.loop().nanoTime());
            readsAhead |= isFull() || overrun.isListening();
            if (readsAhead) {
                serveSoon();
            }
        }
        return isDeaf() && !TcpInfo.isUnacknowledged(channel);
    }

    private void listenAsNeeded() {
        if (readsAhead && isFull()) {
            overrun.onFull();
        }
        boolean deaf = isDeaf();
        input.pause(deaf);
        channel.config().setAutoRead(!deaf);
    }

    protected final boolean hasWaitingMessages() {
        return !inbox.isEmpty();
    }

    /** Whether the socket is not read, so that the peer's silence is this side's doing. */
    private boolean isDeaf() {
        return overrun.isDeaf(isFull());
    }

    private boolean isFull() {
        long limitBytes = readsAhead ? unreadLimitBytes() / 2 : PAUSE_BYTES;
        return inbox.bytes() > limitBytes || bytesWhilePaused > limitBytes;
    }

    /** The most that this trader should leave unread, which is less the more the others do. */
    public final long unreadLimitBytes() {
        return MemoryPool.allowance(held.pool().freeBytes());
    }

    /** Whether more than this is unread, although the socket has been offered all of it. */
    public final boolean leavesUnread(long limitBytes) {
        if (unreadBytes() > limitBytes) {
            flush();
        }
        return unreadBytes() > limitBytes;
    }

    protected final boolean hasRoomToWrite() {
        return unreadBytes() < Math.min(TextServer.UNREAD_BYTES.high(), unreadLimitBytes());
    }

    /** Runs a task later. A connection that goes first is not kept in memory for it. */
    private void unlessGoneWithin(long delayMs, Runnable task) {
        var timer = channel.eventLoop().schedule(() -> server.loop().guard(task), delayMs, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(gone -> timer.cancel(false));
    }

    protected final void write(Object message) {
        passGathered();
        pass(message);
        serveSoon();
    }

    /** Where to append so many bytes, which no codec changes. A turn's messages share a buffer, and one way through the codecs. */
    protected final ByteBuf output(int bytes) {
        if (gathered != null && gathered.readableBytes() + bytes > GATHERED_BYTES) {
            passGathered();
        }
        if (gathered == null) {
            gathered = channel.alloc().ioBuffer(bytes);
            if (!flushFollows) {
                serveSoon();
            }
        }
        return gathered;
    }

    protected final void flush() {
        passGathered();
        channel.flush();
    }

    private void passGathered() {
        ByteBuf bytes = gathered;
        gathered = null;
        if (bytes != null) {
            pass(bytes);
        }
    }

    private void pass(Object message) {
        if (pulse != null) {
            pulse.sent();
        }
        if (channel.isActive()) {
            channel.write(message, channel.voidPromise());
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    /** Asks, once for all messages that have come, about whatever it names that may be new here. Returns whether it has asked. */
    protected boolean lookUp(M message) {
        String symbol = symbolOf(message);
        if (listedMessages > 0 || symbol.isEmpty() || !anySession().listings().mayBeStale(symbol)) {
            return false;
        }
        refreshListings(() -> {});
        return true;
    }

    /** Holds messages back until the instruments are up to date. */
    protected final void refreshListings(Runnable then) {
        awaitingListings = true;
        listedMessages = inbox.size();
        anySession().listings().refresh(() -> {
            awaitingListings = false;
            guard(then);
            serveSoon();
        });
    }

    /** Does work for this connection alone, unless it has closed. An exception ends it, and not the process. */
    protected final void guard(Runnable work) {
        try {
            if (!closed) {
                work.run();
            }
        } catch (MalformedException e) {
            end(CloseCause.MALFORMED, String.valueOf(e.getMessage()));
        } catch (RuntimeException fault) {
            end(CloseCause.UNAVAILABLE, server.sessions().logFault(channel.remoteAddress(), fault));
        }
    }

    protected final void serveSoon() {
        if (!due) {
            due = true;
            server.serveSoon(this);
        }
    }

    @Override
    public final boolean namesSymbols() {
        return true;
    }

    @Override
    public long queuedBytes() {
        return unreadBytes();
    }

    @Override
    public final long unreadBytes() {
        if (!channel.isActive()) {
            return 0;
        }
        return channel.isWritable()
                ? TextServer.UNREAD_BYTES.high()
                        - channel.bytesBeforeUnwritable()
                        + (gathered == null ? 0 : gathered.readableBytes())
                : TextServer.UNREAD_BYTES.high();
    }

    @Override
    public long outstandingBytes() {
        return unreadBytes() + TcpInfo.unsentBytes(channel);
    }

    @Override
    public final void pauseReads(boolean pause) {
        paused = pause;
        if (!pause) {
            overrun.onResumed();
        }
        bytesWhilePaused = 0;
        serveSoon();
    }

    @Override
    public final void close(TraderMessage.Closed cause) {
        closed = true;
        inbox.clear();
        countHeld();
        if (pulse != null) {
            pulse.stop();
        }
        // Behind what is queued, and after this call: closing a channel calls its handlers.
        channel.eventLoop()
                .execute(() -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(flushed -> channel.close()));
        unlessGoneWithin(LINGER_MS, channel::close);
        onClose(cause);
        passGathered();
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new StrangerLimit(), new Socket());
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        String text = (String) message;
        boolean fits = !readsAhead || inbox.bytes() + text.length() <= unreadLimitBytes() * 3 / 4;
        if (closed || overflowed || overrun.drops(fits)) {
            return;
        }
        if (!greeted && inbox.isEmpty()) {
            // This one either logs on or ends the connection.
            context.pipeline().remove(StrangerLimit.class);
        }
        inbox.add(text, readingArrivedNs);
        if (isDeaf()) {
            listenAsNeeded();
        }
        if (inbox.bytes() > OPEN_INBOX_BYTES) {
            countHeld();
            overflowed = inbox.bytes() > unreadLimitBytes();
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        serveSoon();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        serveSoon();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        overflowed |= inbox.bytes() > unreadLimitBytes();
        if (session != null && session.isLoggedOn()) {
            endInput();
        } else {
            endLater(CloseCause.SILENT, "the connection was closed");
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable root = failure.getCause() == null ? failure : failure.getCause();
        if (root instanceof IOException) {
            // Past the codecs, which would first wait to say goodbye.
            context.pipeline().firstContext().close();
        } else if (session == null || root instanceof MalformedException || root instanceof CodecException) {
            endLater(CloseCause.MALFORMED, String.valueOf(root.getMessage()));
        } else {
            endLater(CloseCause.UNAVAILABLE, server.sessions().logFault(channel.remoteAddress(), root));
        }
    }

    /** For a failure that is noticed inside a call from the session. */
    protected final void endLater(CloseCause cause, String detail) {
        server.loop().execute(() -> end(cause, detail));
    }

    final void serve() {
        due = false;
        flushFollows = true;
        guard(turn);
        flushFollows = false;
        if (inputEnded) {
            guard(this::part);
        }
        passGathered();
    }

    private void takeTurn() {
        if (overflowed) {
            if (inputEnded && session != null) {
                session.expectFinish();
            }
            end(CloseCause.UNAVAILABLE, "too many messages are waiting for their turn");
        } else if (!greeted && leavesUnread(MemoryPool.FLOOR_BYTES)) {
            end(CloseCause.SLOW_READER, "too much is unread before the logon");
        }
        takeMessages();
        if (overrun.hasDropped() && !inputEnded && !paused && inbox.isEmpty() && !holdsRequests()) {
            overrun.onDrained(anySession(), server.loop().nanoTime());
        }
        if (!closed) {
            afterTurn();
            boolean wasFull = !hasRoomToWrite();
            flush();
            if (wasFull && hasRoomToWrite()) {
                // Nothing else tells of room that the flush itself has made.
                serveSoon();
            }
            watchQueue();
            readsAhead &= paused || !inbox.isEmpty() || overrun.isListening();
            listenAsNeeded();
        }
    }

    private void part() {
        if (session == null) {
            end(CloseCause.SILENT, "the connection was closed");
        } else if (inbox.isEmpty() && !holdsRequests() && !(session.hasBacklog() && endAwaitsItsTurn(session))) {
            session.finish(channel.isActive());
        } else if (!endAwaitsItsTurn(session)) {
            session.expectFinish();
        } else if (!endWatched) {
            endWatched = true;
            server.sessions().timers().at(server.loop().nanoTime() + QUEUE_WATCH_NS, () -> {
                endWatched = false;
                serveSoon();
            });
        }
    }

    /** Cancel-on-disconnect does not overtake the requests of a trader who stays for their answers, while those flow. */
    private boolean endAwaitsItsTurn(BaseSession leaving) {
        return leaving.cancelsOnDisconnect() && channel.isActive() && hasRoomToWrite() && !leaving.isHeldUp();
    }

    private void countHeld() {
        held.hold(unreadBytes() + inbox.bytes());
    }

    private void watchQueue() {
        countHeld();
        if (unreadBytes() >= MemoryPool.FLOOR_BYTES && !queueWatched) {
            queueWatched = true;
            long outstanding = isDeaf() ? outstandingBytes() : 0;
            server.sessions().timers().at(server.loop().nanoTime() + QUEUE_WATCH_NS, () -> {
                queueWatched = false;
                boolean stalled = isDeaf() && !hasRoomToWrite() && outstandingBytes() >= outstanding;
                stalledWatches = stalled ? stalledWatches + 1 : 0;
                if (stalledWatches >= STALL_WATCHES) {
                    end(CloseCause.SLOW_READER, "nothing was read for 30 s");
                }
                serveSoon();
            });
        }
    }

    private void takeMessages() {
        if (!greeted && !inbox.isEmpty()) {
            greeted = true;
            onFirst(take());
        }
        long endNs = inbox.isEmpty() ? 0 : server.loop().nanoTime() + TURN_NS;
        for (int taken = 0;
                !inbox.isEmpty() && !paused && !awaitingListings && hasRoomToWrite() && isReady();
                taken++) {
            if (taken == MESSAGES_PER_TURN || (taken > 0 && server.loop().nanoTime() > endNs)) {
                serveSoon();
                return;
            }
            headLookedUp = !headLookedUp && lookUp(inbox.peek());
            if (!headLookedUp) {
                onMessage(take());
            }
        }
    }

    private M take() {
        listedMessages = Math.max(0, listedMessages - 1);
        return inbox.take();
    }

    /** Stands between the socket and the codecs. */
    private final class Socket extends ChannelDuplexHandler {
        /** Netty's codecs ask for more whenever a read has given no message, whatever auto-read says. */
        @Override
        public void read(ChannelHandlerContext context) {
            if (!isDeaf()) {
                context.read();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            if (closed) {
                bytes.release();
                return;
            }
            if (pulse != null) {
                pulse.heard();
            }
            readingArrivedNs = input.onRead();
            if (bytes.isWritable()) {
                input.onEmptied();
            }
            overrun.onRead(bytes.readableBytes());
            bytesWhilePaused += paused ? bytes.readableBytes() : 0;
            context.fireChannelRead(bytes);
        }
    }
}
