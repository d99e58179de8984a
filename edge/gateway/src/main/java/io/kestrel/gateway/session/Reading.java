package io.kestrel.gateway.session;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.IntHashSet;

/**
 * Follows some accounts' reports from whichever member the {@link ReportSource} has chosen. Each excerpt must start at
 * the ID and checksum at which the last one ended, so a change of member can neither skip nor alter anything.
 */
final class Reading {
    private static final int CREDIT_STEP_BYTES = NodeMessage.Subscribe.WINDOW_BYTES / 8;

    /** Takes what is read. It may call the reading. */
    interface Sink {
        /** The accounts' reports through {@link Reading#lastId}, if there are any. */
        void onReports(ReportReader reports);

        /** The reading has stopped: the next report is trimmed, or the stream differs from what was read. */
        void onFailure(KestrelException cause);
    }

    private final ReportSource source;
    private final Sink sink;
    private final ReportReader reports = new ReportReader();
    private final IntHashSet accounts = new IntHashSet();

    /** The accounts that have come or gone since the source was last told, and who waits for it to know. */
    private final IntHashSet changed = new IntHashSet();

    private final List<Runnable> untold = new ArrayList<>();

    /** Who waits for each change that the source has yet to confirm. */
    private final ArrayDeque<List<Runnable>> unconfirmed = new ArrayDeque<>();

    private Chain chain = Chain.after(0);
    private boolean running;

    /** Zero while there is no subscription. */
    private long subscription;

    private long receivedBytes;
    private long creditedBytes;

    Reading(ReportSource source, Sink sink) {
        this.source = source;
        this.sink = sink;
    }

    long lastId() {
        return chain.lastId();
    }

    boolean isRunning() {
        return running;
    }

    void add(int account) {
        accounts.add(account);
        changed.add(account);
    }

    void remove(int account) {
        accounts.remove(account);
        changed.add(account);
    }

    /** Runs {@code then} once no report that is yet to be committed can be missed for the accounts added so far. */
    void whenPicked(Runnable then) {
        untold.add(then);
    }

    /** Abandons what is on its way, and reads on from an ID. */
    void start(long afterId) {
        unsubscribe();
        chain = Chain.after(afterId);
        running = true;
    }

    void stop() {
        unsubscribe();
        running = false;
        untold.clear();
        unconfirmed.clear();
    }

    void fail(KestrelException cause) {
        stop();
        sink.onFailure(cause);
    }

    void unsubscribe() {
        if (subscription != 0) {
            source.send(new NodeMessage.Unsubscribe(subscription));
            subscription = 0;
        }
    }

    boolean has(long number) {
        return subscription == number;
    }

    /** Called only while it is running and the source has a member. */
    void poll() {
        if (subscription == 0) {
            subscribe();
        } else if (!changed.isEmpty()) {
            List<Integer> added = new ArrayList<>();
            List<Integer> removed = new ArrayList<>();
            changed.forEachInt(account -> (accounts.contains(account) ? added : removed).add(account));
            source.send(new NodeMessage.ChangeAccounts(subscription, added, removed));
            endChange();
        }
    }

    void onAccountsChanged() {
        unconfirmed.remove().forEach(Runnable::run);
    }

    void onExcerpt(String stream, Excerpt excerpt) {
        Optional<KestrelException> fault = chain.advance(stream, excerpt);
        if (fault.isPresent()) {
            fail(fault.get());
            return;
        }
        receivedBytes += excerpt.windowBytes();
        if (receivedBytes - creditedBytes >= CREDIT_STEP_BYTES) {
            creditedBytes = receivedBytes;
            source.send(new NodeMessage.Credit(subscription, creditedBytes));
        }
        reports.wrap(excerpt);
        sink.onReports(reports);
    }

    /** It names every account and starts at an ID that is already committed, so nobody need wait for an answer. */
    private void subscribe() {
        subscription = source.subscribe(chain.lastId(), List.copyOf(accounts));
        receivedBytes = 0;
        creditedBytes = 0;
        endChange();
        while (!unconfirmed.isEmpty()) {
            onAccountsChanged();
        }
    }

    private void endChange() {
        changed.clear();
        changed.compact();
        unconfirmed.add(List.copyOf(untold));
        untold.clear();
    }
}
