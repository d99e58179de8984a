package io.kestrel.gateway.session.reports;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Follows some accounts' reports from whichever member the {@link ReportSource} has chosen. Each subscription starts at
 * the ID and checksum of what was last handed over, so a change of member can neither skip nor alter anything.
 *
 * <p>It may also read from a second member, and then hands over each report from whichever sends it first. That member only
 * saves time: nothing waits for it, and an excerpt of its that might lack something is passed over.
 */
public final class Reading {
    /** Takes what is read. It may call the reading. */
    public interface Sink {
        /** The accounts' reports through {@link Reading#lastId}, if there are any. */
        void onReports(ReportReader reports);

        /** The reading has stopped: the next report is trimmed, or the stream differs from what was read. */
        void onFailure(KestrelException cause);

        /** Work for this reading threw. Only a sink that serves a single session can end that alone. */
        default void onFault(RuntimeException fault) {
            throw fault;
        }
    }

    private final ReportSource source;
    private final Sink sink;
    private final boolean readsTwice;
    private final ReportReader reports = new ReportReader();
    private final IntHashSet accounts = new IntHashSet();

    /** The accounts that have come or gone since the source was last told, and who waits for it to know. */
    private final IntHashSet changed = new IntHashSet();

    private final List<Runnable> untold = new ArrayList<>();

    /** Who waits for each change that the source has yet to confirm. */
    private final ArrayDeque<List<Runnable>> unconfirmed = new ArrayDeque<>();

    private List<AccountRange> ranges = List.of();
    private boolean running;
    private long lastId;

    /** {@link #lastId} with its checksum, once an excerpt has brought that. */
    private @Nullable Position last;

    private @Nullable Tap first;
    private @Nullable Tap second;

    Reading(ReportSource source, Sink sink, boolean readsTwice) {
        this.source = source;
        this.sink = sink;
        this.readsTwice = readsTwice;
    }

    public long lastId() {
        return lastId;
    }

    boolean isRunning() {
        return running;
    }

    boolean hasAccounts() {
        return !accounts.isEmpty() || !ranges.isEmpty();
    }

    public void add(int account) {
        accounts.add(account);
        changed.add(account);
    }

    /** Only before it starts. */
    public void setRange(AccountRange range) {
        ranges = List.of(range);
    }

    public void remove(int account) {
        accounts.remove(account);
        changed.add(account);
    }

    /** Runs {@code then} once no report that is yet to be committed can be missed for the accounts added so far. */
    public void whenPicked(Runnable then) {
        untold.add(then);
    }

    /** Abandons what is on its way, and reads on from an ID. */
    public void start(long afterId) {
        unsubscribe();
        lastId = afterId;
        last = null;
        running = true;
    }

    public void stop() {
        unsubscribe();
        running = false;
        untold.clear();
        unconfirmed.clear();
    }

    void fail(KestrelException cause) {
        stop();
        try {
            sink.onFailure(cause);
        } catch (RuntimeException fault) {
            sink.onFault(fault);
        }
    }

    void unsubscribe() {
        unsubscribeSecond();
        if (first != null) {
            first.close();
            first = null;
        }
    }

    /** The second member is becoming the first. Subscribing again would cost it milliseconds, when commits need it most. */
    void goOnWithSecond(Consumer<NodeMessage> toFirst) {
        Tap kept = second;
        if (kept == null || !unconfirmed.isEmpty() || !kept.isWholeAfter(lastId)) {
            unsubscribe();
            return;
        }
        second = null;
        unsubscribe();
        kept.sendBy(toFirst);
        first = kept;
    }

    void unsubscribeSecond() {
        if (second != null) {
            second.close();
            second = null;
        }
    }

    boolean has(long subscription) {
        return (first != null && first.number == subscription) || isSecond(subscription);
    }

    boolean isSecond(long subscription) {
        return second != null && second.number == subscription;
    }

    /** Called only while it is running and the source has a member. */
    void poll() {
        try {
            keepSubscribed();
        } catch (RuntimeException fault) {
            sink.onFault(fault);
        }
    }

    private void keepSubscribed() {
        if (first == null) {
            subscribe();
        } else if (!changed.isEmpty()) {
            List<Integer> added = new ArrayList<>();
            List<Integer> removed = new ArrayList<>();
            changed.forEachInt(account -> (accounts.contains(account) ? added : removed).add(account));
            first.change(added, removed);
            if (second != null) {
                second.change(added, removed);
            }
            endChange();
        } else if (!hasAccounts()) {
            unsubscribeSecond();
        } else if (second == null && readsTwice && last != null && source.hasSecond()) {
            second = source.tapSecond(Chain.after(last), List.copyOf(accounts), ranges);
        }
    }

    void onAccountsChanged(long subscription) {
        tapOf(subscription).onAccountsChanged();
        if (!isSecond(subscription)) {
            unconfirmed.remove().forEach(Runnable::run);
        }
    }

    void onExcerpt(long subscription, Excerpt excerpt) {
        Tap tap = tapOf(subscription);
        // Logins wait until the first member knows their accounts, so what it picked before then lacks nothing.
        boolean whole = !isSecond(subscription) || tap.hasAllAccounts();
        Optional<KestrelException> fault = tap.take(excerpt);
        Position end = excerpt.last();
        if (fault.isPresent() && isSecond(subscription)) {
            source.leaveSecond();
        } else if (fault.isPresent()) {
            fail(fault.get());
        } else if (last != null && end.id() == lastId && end.checksum() != last.checksum()) {
            fail(new KestrelException("two members' reports differ at ID " + lastId));
        } else if (whole && excerpt.after().id() <= lastId && end.id() > lastId) {
            reports.wrap(excerpt, lastId);
            lastId = end.id();
            last = end;
            try {
                sink.onReports(reports);
            } catch (RuntimeException thrown) {
                sink.onFault(thrown);
            }
        }
    }

    private Tap tapOf(long subscription) {
        return requireNonNull(isSecond(subscription) ? second : first);
    }

    /** It names every account and starts at an ID that is already committed, so nobody need wait for an answer. */
    private void subscribe() {
        first = source.tap(last != null ? Chain.after(last) : Chain.after(lastId), List.copyOf(accounts), ranges);
        endChange();
        while (!unconfirmed.isEmpty()) {
            unconfirmed.remove().forEach(Runnable::run);
        }
    }

    private void endChange() {
        source.onExpected();
        changed.clear();
        changed.compact();
        unconfirmed.add(List.copyOf(untold));
        untold.clear();
    }
}
