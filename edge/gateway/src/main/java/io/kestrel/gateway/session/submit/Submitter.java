package io.kestrel.gateway.session.submit;

import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.protocol.routing.GroupLink;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one group's leader whatever has arrived, as one batch a cycle, and keeps it until it is applied. A new
 * leader gets what was kept at once, so traders need not notice a failover.
 *
 * <p>Whoever comes next waits behind all that is in the window, so a trader may put only one round into it for each round
 * trip. The rest, and everything while the window is full, waits in a backlog of the trader's own, and the backlogs take
 * {@link Turns}. A trader with a long backlog is not read, which leaves the rest of its requests in its own memory.
 * In an {@link Overload}, a heavy trader's backlog is {@linkplain Submission#shed shed}, without waiting for any deadline.
 */
public final class Submitter implements GroupLink.Listener {
    private static final int BATCH_BYTES = 16 << 10;
    private static final int TURN_BYTES = Turns.TURN_BYTES;
    private static final int WINDOW_BYTES = NodeMessage.Submit.WINDOW_BYTES - 2 * Writer.MAX_MESSAGE_BYTES - TURN_BYTES;
    private static final int CONTROL_BYTES = 4 << 20;
    /** A trader's next round starts once all before its last round is confirmed, so it has at most two in the window. */
    private static final int ROUND_BYTES = NodeMessage.Submit.WINDOW_BYTES / 64;

    /** Past a round trip of 16 ms a round grows with it, or the round trip would set a trader's rate. */
    private static final long ROUND_TRIP_NS_PER_BYTE = 2_000;

    private static final int MOST_ROUND_BYTES = NodeMessage.Submit.WINDOW_BYTES / 4;

    /** A stale request takes this part of its size from a round. */
    private static final int STALE_PARTS = 64;

    /**
     * That holds for so many bytes for each request that the account has saved up, since its share forgives a large debt. It is under a third
     * of the shortest such request, because two earlier rounds may be uncounted.
     */
    private static final int CHEAP_BYTES_PER_REQUEST = 4;

    private static final int PAUSE_BYTES = 4 << 10;

    /** A trader that is being shed is read on, since its cancels are further back. */
    private static final int SHED_PAUSE_BYTES = 256 << 10;

    private static final int RESUME_BELOW_TOTAL_BYTES = 8 << 20;
    private static final int RESUMES_PER_CYCLE = 32;
    private static final int MAX_TOTAL_BYTES = 128 << 20;
    private static final int MAX_LEFT_BYTES = 32 << 20;

    /** A leader pays for each packet. Past a few gateways, they space their batches so that it gets no more in all. */
    private static final int UNSPACED_GATEWAYS = 4;

    private static final long GAP_NS_PER_GATEWAY = 100_000;

    private static final long LOGGED_WAIT_NS = 500_000_000;

    public final LogClock clock = new LogClock();

    private final Platform platform;
    private final GroupLink link;
    private final long gapNs;
    private final int batchLimitBytes;
    private final Overload overload;
    private final Window window = new Window(WINDOW_BYTES);
    private final Writer batch = new Writer();
    private final Unconfirmed unconfirmed = new Unconfirmed();
    private final Backlog control = new Backlog();
    private final Turns turns = new Turns();
    private final ArrayDeque<Lane> held = new ArrayDeque<>();
    private final ArrayDeque<Lane> drained = new ArrayDeque<>();

    private final Reader head = new Reader();
    private final Request prefix = new Request();

    private Consumer<String> endSessions = cause -> {};
    private long era;
    private long polledNs;
    private boolean waitsForWindow;
    private int backlogBytes;
    /** The backlogs of traders who have left. They count apart, so that they keep nobody else paused. */
    private int leftBytes;

    private long sentNs;
    private long shedRuns;

    public Submitter(Platform platform, List<Member> members, Key key, int logSegmentBytes, int gateways) {
        this.platform = platform;
        this.gapNs = gateways > UNSPACED_GATEWAYS ? gateways * GAP_NS_PER_GATEWAY : 0;
        this.sentNs = platform.nanoTime() - gapNs;
        this.link = new GroupLink(platform, members, key, this);
        this.batchLimitBytes = Math.min(BATCH_BYTES, logSegmentBytes / 4);
        this.polledNs = platform.nanoTime();
        this.overload = new Overload(polledNs);
    }

    /** Where logins, disconnects and leases are appended. They go ahead of every backlog. */
    public Writer control() {
        return control.tail();
    }

    public boolean hasRoomForControl() {
        return control.bytes() < CONTROL_BYTES;
    }

    /** Whether some of {@link #control} has yet to go into a batch. */
    boolean hasWaitingControl() {
        return control.bytes() > 0;
    }

    public long everSubmittedBytes() {
        return unconfirmed.everConfirmedBytes() + unconfirmed.bytes() + batch.length();
    }

    public long everConfirmedBytes() {
        return unconfirmed.everConfirmedBytes();
    }

    /** See {@link Unconfirmed#waitNs}. */
    long waitNs(long nowNs) {
        return unconfirmed.waitNs(nowNs);
    }

    public boolean hasLeader() {
        return link.hasLeader();
    }

    /** See {@link GroupLink#isInSight}. */
    public boolean isInSight() {
        return link.isInSight();
    }

    public String describe() {
        return link.describe();
    }

    public void measure(Readings out) {
        out.add(Metric.QUEUE_BYTES, "submitted", unconfirmed.bytes());
        out.add(Metric.QUEUE_BYTES, "backlog", backlogBytes + leftBytes);
        out.add(Metric.QUEUE_BYTES, "logons", control.bytes());
        out.add(Metric.QUEUE_ITEMS, "backlogged_traders", turns.size() + held.size());
        out.add(Metric.SHED_RUNS, shedRuns);
    }

    public Lane lane(long session, Pausable port, AccountShare share, LongSupplier answeredRequest) {
        return new Lane(session, port, share, answeredRequest);
    }

    public void poll(long nowNs) {
        polledNs = nowNs;
        link.poll(nowNs);
        overload.poll(nowNs, waitsForWindow, unconfirmed);
        while (control.bytes() > 0 && hasRoom()) {
            control.moveTo(batch, TURN_BYTES);
            sendIfFull();
        }
        for (int left = held.size(); left > 0; left--) {
            held.remove().queue();
        }
        turns.sweep(nowNs);
        while (turns.size() > 0 && hasRoom()) {
            turns.giveNext();
        }
        waitsForWindow = turns.size() > 0;

        if (batch.length() > 0 && nowNs - sentNs >= gapNs) {
            sentNs = nowNs;
            send();
        }
        for (int i = 0; i < RESUMES_PER_CYCLE && backlogBytes < RESUME_BELOW_TOTAL_BYTES && !drained.isEmpty(); i++) {
            drained.remove().resume();
        }
    }

    @Override
    public void onLeaderChange() {
        clock.onLeaderChange(platform.nanoTime());
        onTerm(link.term());
        unconfirmed.forEachBatch(batchLimitBytes, again -> submit(again, platform.nanoTime()));
    }

    @Override
    public void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Rejected rejected) {
            throw new IllegalStateException("order management rejects this gateway's batches: " + rejected.cause());
        }
        if (message instanceof NodeMessage.Submitted submitted) {
            confirm(submitted.bytes(), platform.nanoTime());
            overload.onConfirmed(submitted, platform.nanoTime());
            window.onConfirmed(submitted.bytes(), submitted.waitedMs(), overload.isNear(), unconfirmed);
            if (unconfirmed.hasTimedAny()
                    && !clock.onConfirmed(submitted, unconfirmed.confirmedSentNs(), platform.nanoTime())) {
                onTimeLost();
            }
        } else if (message instanceof NodeMessage.TickIsBehind) {
            onTimeLost();
        }
    }

    private void confirm(int bytes, long nowNs) {
        long waitedNs = unconfirmed.waitNs(nowNs);
        unconfirmed.confirm(bytes, nowNs);
        if (waitedNs >= LOGGED_WAIT_NS && unconfirmed.waitNs(nowNs) == 0) {
            platform.log("requests stalled: the group of " + link.roll().get(0).name() + " took " + waitedNs / 1_000_000
                    + " ms to confirm a batch");
        }
    }

    /** The action must close the sessions with the cause that it is given. It comes when their requests are dropped, before anything more is sent. */
    public void onStartingOver(Consumer<String> action) {
        endSessions = action;
    }

    /** Takes a leader's term. After a forced admission, a report's ID or a session's number may stand for another. */
    public void onTerm(long term) {
        if (Eras.of(term) > era) {
            era = Eras.of(term);
            startOver("order management has had a forced admission");
        }
    }

    /** The deadlines that are here would let orders in late. Traders resend with their own. */
    private void onTimeLost() {
        platform.log("order management's time has fallen behind, as when its host is suspended, so sessions end");
        link.redialLeader();
        startOver("order management's time has fallen behind");
    }

    /** Drops the logins and requests that are still here. A disconnect names only its token, and is kept. */
    private void startOver(String cause) {
        endSessions.accept(cause);
        clock.forget();
        control.moveTo(batch, Integer.MAX_VALUE);
        unconfirmed.add(batch.view(), platform.nanoTime());
        batch.clear();
        Submission read = new Submission();
        unconfirmed.forEachBatch(1, item -> {
            if (read.read(head.wrap(item, 1, item.capacity() - 1)).kind == Submission.Kind.DISCONNECT) {
                control.tail().bytes(item);
            }
        });
        unconfirmed.confirm(unconfirmed.bytes(), platform.nanoTime());
    }

    private boolean hasRoom() {
        return window.hasRoom(unconfirmed.bytes() + batch.length());
    }

    private void sendIfFull() {
        if (batch.length() >= batchLimitBytes) {
            send();
        }
    }

    private void send() {
        long nowNs = platform.nanoTime();
        unconfirmed.add(batch.view(), nowNs);
        submit(batch.view(), nowNs);
        batch.clear();
    }

    private void submit(DirectBuffer items, long nowNs) {
        link.send(new NodeMessage.Submit(items, clock.timeAt(nowNs), RemoteClock.millisOf(nowNs)));
    }

    /** One session's way in. */
    public final class Lane extends Turns.Taker {

        private final Pausable port;
        private final AccountShare share;
        private final LongSupplier answeredRequest;
        private final Backlog backlog = new Backlog();
        private final Lag lag = new Lag(overload, polledNs);
        private long session;
        private int roundLeftBytes;

        /** How many more bytes of this round may count as stale. */
        private long cheapLeftBytes;

        /** How much had ever been submitted, by all, when this round started. */
        private long roundStart;

        /** Whether it is in {@link #turns} or {@link #held}. */
        private boolean queued;

        /** When it was found to need shedding. */
        private long overdueMs;

        /** What is left of a backlog that is being shed. It keeps its place for that, or a run for each round of the line would set its rate. */
        private int shedLeftBytes;

        private boolean mayShed = true;

        private boolean paused;
        private boolean awaitsResume;
        private boolean closed;
        /** Set once the trader has left. */
        private @Nullable Runnable onEmpty;

        private Lane(long session, Pausable port, AccountShare share, LongSupplier answeredRequest) {
            this.session = session;
            this.port = port;
            this.share = share;
            this.answeredRequest = answeredRequest;
        }

        public void neverShed() {
            mayShed = false;
        }

        /** For a broker, each of whose requests has a ticket of its own in place of a session. */
        public boolean submit(long ticket, Request request) {
            session = ticket;
            return submit(request);
        }

        /** Returns false if paused traders have had more read from them than a gateway will hold. */
        public boolean submit(Request request) {
            share.onClientOrderId(request.clientOrderId.length());
            if (!queued && !turns.hasOrdinary() && !lag.isBeingShed(polledNs) && hasRoom() && hasRound()) {
                int before = batch.length();
                Submission.request(batch, session, request);
                roundLeftBytes -= batch.length() - before;
                sendIfFull();
                return true;
            }
            if (paused && backlogBytes > MAX_TOTAL_BYTES) {
                return false;
            }
            int before = backlog.bytes();
            if (before == 0) {
                lag.onBacklog(polledNs);
            }
            Submission.request(backlog.tail(), session, request);
            count(backlog.bytes() - before);
            if (!queued) {
                queue();
            }
            if (backlog.bytes() > PAUSE_BYTES && !isReadOn()) {
                pause();
            }
            return true;
        }

        private boolean isReadOn() {
            return lag.isBeingShed(polledNs)
                    && backlog.bytes() < SHED_PAUSE_BYTES
                    && backlogBytes < RESUME_BELOW_TOTAL_BYTES;
        }

        /** Whether a numbered report is a refusal that the trader should be slowed for. */
        public boolean isWaste(Report numbered) {
            return share.isWaste(numbered);
        }

        public void onWaste() {
            share.onWaste();
            if (!closed && share.isWasteful()) {
                roundLeftBytes = 0;
                pause();
                if (!queued) {
                    queue();
                }
            }
        }

        public boolean hasBacklog() {
            return backlog.bytes() > 0;
        }

        /** Takes no more, and runs {@code then} when all has gone. Returns false if there is no room to keep it until then. */
        public boolean whenEmpty(Runnable then) {
            if (!hasBacklog()) {
                then.run();
                return true;
            }
            if (onEmpty == null) {
                if (backlog.bytes() > (MAX_LEFT_BYTES - leftBytes) / 2) {
                    return false;
                }
                backlogBytes -= backlog.bytes();
                leftBytes += backlog.bytes();
            }
            onEmpty = then;
            return true;
        }

        private void count(int bytes) {
            if (onEmpty == null) {
                backlogBytes += bytes;
            } else {
                leftBytes += bytes;
            }
        }

        /** Drops what has not gone yet. The trader has no answer to it, and so sends it again. */
        public void close() {
            closed = true;
            count(-backlog.bytes());
            backlog.clear();
        }

        /** Whether more may be submitted now, in this round or in a new one. */
        private boolean hasRound() {
            if (roundLeftBytes <= 0
                    && unconfirmed.everConfirmedBytes() >= roundStart
                    && share.hasRoomAfter(answeredRequest.getAsLong())) {
                long grownBytes =
                        Math.min(MOST_ROUND_BYTES, share.weight() * unconfirmed.roundTripNs() / ROUND_TRIP_NS_PER_BYTE);
                // A round trip that is long because the window is filling would feed on larger rounds.
                boolean roomy = window.isRoomy(unconfirmed.bytes());
                roundLeftBytes = grownBytes > ROUND_BYTES && roomy && share.isAmple() ? (int) grownBytes : ROUND_BYTES;
                roundStart = everSubmittedBytes();
                cheapLeftBytes = share.savedRequests() * CHEAP_BYTES_PER_REQUEST;
            }
            return roundLeftBytes > 0;
        }

        private void queue() {
            queued = !closed;
            if (queued && !hasRound()) {
                held.add(this);
            } else if (queued && shedLeftBytes > 0 && cheapLeftBytes > 0) {
                turns.addLate(this, overdueMs);
            } else if (queued && !shedIfOverdue()) {
                long deadlineMs = backlog.firstDeadlineMs(head, prefix);
                if (deadlineMs != 0 && deadlineMs < clock.timeAt(polledNs)) {
                    turns.addLate(this, deadlineMs);
                } else {
                    turns.add(this, lag.isBeingShed(polledNs));
                }
            }
        }

        @Override
        boolean shedIfOverdue() {
            int beyondTurnBytes = backlog.bytes() - share.weight() * TURN_BYTES;
            boolean overdue = mayShed && hasBacklog() && cheapLeftBytes > 0 && lag.isOverdue(beyondTurnBytes, polledNs);
            shedLeftBytes = overdue ? backlog.bytes() : 0;
            if (overdue) {
                lag.onOverdue(polledNs);
                overdueMs = clock.timeAt(polledNs);
                turns.addLate(this, overdueMs);
            }
            return overdue;
        }

        @Override
        int takeTurn(int mostBytes) {
            int before = backlog.bytes();
            if (shedLeftBytes > 0 && hasBacklog()) {
                shed(mostBytes);
            } else {
                serve(mostBytes);
                lag.onTurn();
            }
            int moved = before - backlog.bytes();
            queued = false;
            if (backlog.bytes() > 0) {
                queue();
            } else if (onEmpty != null && !closed) {
                onEmpty.run();
            } else if (paused && !awaitsResume) {
                awaitsResume = true;
                drained.add(this);
            }
            return moved;
        }

        private void shed(int mostBytes) {
            int roomBytes = Math.min(batchLimitBytes, WINDOW_BYTES - unconfirmed.bytes()) - batch.length();
            int moved = backlog.shedTo(batch, (int) Math.min(cheapLeftBytes, Math.min(mostBytes, roomBytes)));
            count(-moved);
            shedLeftBytes -= moved;
            cheapLeftBytes -= moved;
            roundLeftBytes -= 1 + moved / STALE_PARTS;
            window.onShed(moved, everSubmittedBytes());
            turns.onShed(moved);
            lag.onShed(polledNs);
            share.onShed(polledNs);
            shedRuns++;
            sendIfFull();
        }

        /** It goes on beyond the usual size only with late requests, or in an overload for a broker, whose share is that of several accounts. */
        private void serve(int mostBytes) {
            int turnLeftBytes = mostBytes;
            int shareLeftBytes = overload.isOn() ? share.weight() * TURN_BYTES : 0;
            int moved;
            int staleBytes;
            do {
                staleBytes =
                        cheapLeftBytes > 0 ? backlog.staleBytes(TURN_BYTES, clock.timeAt(polledNs), head, prefix) : 0;
                cheapLeftBytes -= staleBytes;
                moved = backlog.moveTo(batch, TURN_BYTES);
                count(-moved);
                roundLeftBytes -= moved - staleBytes + staleBytes / STALE_PARTS;
                turnLeftBytes -= moved;
                shareLeftBytes -= moved;
                sendIfFull();
            } while (((staleBytes == moved && turnLeftBytes > 0) || shareLeftBytes > 0)
                    && moved > 0
                    && roundLeftBytes > 0
                    && hasRoom());
        }

        private void pause() {
            if (!paused) {
                paused = true;
                port.pauseReads(true);
            }
        }

        private void resume() {
            awaitsResume = false;
            if (!closed && !queued) {
                paused = false;
                lag.onResumed(polledNs);
                port.pauseReads(false);
            }
        }
    }
}
