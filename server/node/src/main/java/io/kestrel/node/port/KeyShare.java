package io.kestrel.node.port;

import io.kestrel.client.Subscription;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one key takes of a node, over all of its links and serials. It outlives them. */
public final class KeyShare {
    private static final int MAX_SUBSCRIPTIONS = Subscription.MOST_A_KEY;

    /** While the log moves, a key has a tenth of the loop's time. */
    private static final int PARTS = 10;

    private static final long BURST_NS = 200_000_000;
    private static final long MOST_DEBT_NS = 200_000_000;

    /** 250 MB of messages a second, in pieces that do not hold a turn up. */
    private static final long NS_PER_FEED_BYTE = 4;

    private static final long FEED_BURST_NS = 20_000_000;
    private static final int FEED_BYTES_PER_TURN = 128 << 10;

    private static final long MAX_UNREAD_BYTES = 32 << 20;
    private static final long MAX_WAITING_BYTES = 64 << 20;
    private static final long COUNT_EVERY_BYTES = 1 << 20;
    /** A client that watches asks twice a second, and gives a silent link up after 3 s. */
    private static final long SILENT_NS = 2_000_000_000;

    private static final long SWAMPED_NS = 1_000_000_000;

    final List<CallerSession> sessions = new ArrayList<>();

    /** Its links with work that waits, which take turns. */
    final Deque<CallerSession> due = new ArrayDeque<>();

    private final Allowance time;
    private final Allowance feeding;
    private long feedTurnNs;
    private long feedTurnBytes;
    private long uncountedBytes;
    private long waitingBytes;
    private boolean swamped;
    private long swampedNs;

    KeyShare(long nowNs) {
        time = new Allowance(nowNs, BURST_NS, MOST_DEBT_NS);
        feeding = new Allowance(nowNs, FEED_BURST_NS, MOST_DEBT_NS);
    }

    boolean hasTime(long nowNs) {
        return !time.isSpent(nowNs);
    }

    void spend(long nowNs, long workNs) {
        time.spend(nowNs, PARTS * workNs);
    }

    /** The next link that can go on, which the caller must queue again if it has more. */
    @Nullable
    CallerSession takeTurn(boolean machineAtRest) {
        for (int left = due.size(); left > 0; left--) {
            CallerSession session = due.remove();
            if (session.canWork(machineAtRest)) {
                return session;
            }
            due.add(session);
        }
        return null;
    }

    /** A client that has lost its links unnoticed comes back on new ones, so at the limit the silent ones are closed. */
    public boolean hasRoomToSubscribe(CallerSession asking) {
        if (subscriptions() >= MAX_SUBSCRIPTIONS) {
            List.copyOf(sessions).stream()
                    .filter(session -> session.watching && asking.heardNs - session.heardNs > SILENT_NS)
                    .forEach(CallerSession::close);
        }
        return subscriptions() < MAX_SUBSCRIPTIONS;
    }

    private int subscriptions() {
        return sessions.stream().mapToInt(CallerSession::subscriptions).sum();
    }

    /** Whether it has to wait for more than the next turn before it is sent messages. */
    public boolean isOverfed(long nowNs) {
        return feeding.isSpent(nowNs) || isSwamped(nowNs);
    }

    public boolean isFedInTurn(long nowNs) {
        return feedTurnNs == nowNs && feedTurnBytes >= FEED_BYTES_PER_TURN;
    }

    public void onFed(long nowNs, long bytes) {
        feeding.spend(nowNs, bytes * NS_PER_FEED_BYTE);
        feedTurnBytes = (feedTurnNs == nowNs ? feedTurnBytes : 0) + bytes;
        feedTurnNs = nowNs;
    }

    void countWaiting(long bytes) {
        waitingBytes += bytes;
    }

    /** Pausing a link is not enough: one read can hold thousands of frames, and a link that its peer has closed is read to its end. */
    void requireRoomToWait() {
        if (waitingBytes > MAX_WAITING_BYTES) {
            throw new MalformedException(
                    "more than " + MAX_WAITING_BYTES + " bytes of this key's frames wait for their turn");
        }
    }

    void onSent(int bytes) {
        uncountedBytes += bytes;
    }

    /** Whether its links have too much unread to be sent more. While that lasts, the worst is closed each second. */
    boolean isSwamped(long nowNs) {
        if (!swamped && uncountedBytes < COUNT_EVERY_BYTES) {
            return false;
        }
        uncountedBytes = 0;
        swampedNs = swamped ? swampedNs : nowNs;
        swamped = sessions.stream().mapToLong(CallerSession::unreadBytes).sum() > MAX_UNREAD_BYTES;
        if (swamped && nowNs - swampedNs >= SWAMPED_NS) {
            swampedNs = nowNs;
            sessions.stream()
                    .max(Comparator.comparingLong(CallerSession::unreadBytes))
                    .ifPresent(CallerSession::close);
        }
        return swamped;
    }
}
