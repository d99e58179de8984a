package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Tells one group that this loop lives, and which traders have come and left. All that goes with the batches. While those are held up
 * it also goes as calls, which the group never holds back, so cancel-on-disconnect is neither set off nor delayed by a backlog.
 */
public final class Lease {
    private static final long RENEWAL_NS = TimeUnit.MILLISECONDS.toNanos(Submission.LEASE_RENEWAL_MS);

    private static final long HELD_UP_NS = 2_000_000_000L;

    private record Holder(int account, long token) {}

    /** An item of the batches, for as long as it may have to overtake them. */
    private static final class Overtaker<T> {
        final T item;
        /** It is applied once this much of all that has been submitted is. */
        long submittedBytes = Long.MAX_VALUE;

        Overtaker(T item) {
            this.item = item;
        }
    }

    public final long id;

    private final Submitter submitter;
    private final BiConsumer<OmsCall, Consumer<OmsReply>> caller;
    private final Deque<Overtaker<OmsCall.Departure>> leavers = new ArrayDeque<>();
    private final Deque<Overtaker<DirectBuffer>> logins = new ArrayDeque<>();
    private final Set<Holder> holders = new HashSet<>();
    private long renewedNs;
    private boolean calling;
    private long confirmedBytes;
    private long movedNs;

    public Lease(long id, Submitter submitter, BiConsumer<OmsCall, Consumer<OmsReply>> caller, long nowNs) {
        this.id = id;
        this.submitter = submitter;
        this.caller = caller;
        this.renewedNs = nowNs;
        this.movedNs = nowNs;
    }

    /** Any session may need the lease: it can inherit orders that are to be cancelled on a disconnect. */
    public void logIn(int account, long token, DirectBuffer login) {
        submitter.control().bytes(login);
        holders.add(new Holder(account, token));
        logins.add(new Overtaker<>(login));
    }

    /** For when the submitter drops them. */
    public void dropLogins() {
        logins.clear();
    }

    public boolean isHeldBy(int account, long token) {
        return holders.contains(new Holder(account, token));
    }

    public void logOut(int account, long token) {
        logOutInTurn(account, token);
        leavers.add(new Overtaker<>(new OmsCall.Departure(account, token)));
    }

    /** It never goes as a call, and so stays behind the login of a trader that has returned. */
    public void logOutInTurn(int account, long token) {
        Submission.disconnect(submitter.control(), account, token, id);
        holders.remove(new Holder(account, token));
    }

    /** Whether batches had waited for long at the last renewal, with none confirmed. */
    public boolean isHeldUp() {
        return renewedNs - movedNs >= HELD_UP_NS;
    }

    public void poll(long nowNs) {
        // Brokers hold no lease. A renewal that nobody needs does nothing, but its confirmation tells the log's time.
        boolean renews = !holders.isEmpty() || (submitter.clock.hasBrokers() && submitter.waitNs(nowNs) == 0);
        if (nowNs - renewedNs < RENEWAL_NS || (!renews && leavers.isEmpty() && logins.isEmpty())) {
            return;
        }
        renewedNs = nowNs;
        if (submitter.waitNs(nowNs) == 0 || confirmedBytes != submitter.everConfirmedBytes()) {
            confirmedBytes = submitter.everConfirmedBytes();
            movedNs = nowNs;
        }
        forgetApplied(logins);
        forgetApplied(leavers);
        if (!calling && (submitter.hasWaitingControl() || submitter.waitNs(nowNs) >= RENEWAL_NS / 2)) {
            overtake();
        }
        if (renews && submitter.hasRoomForControl()) {
            Submission.lease(submitter.control(), id);
        }
    }

    private void forgetApplied(Deque<? extends Overtaker<?>> items) {
        if (!submitter.hasWaitingControl()) {
            items.forEach(each -> each.submittedBytes = Math.min(each.submittedBytes, submitter.everSubmittedBytes()));
        }
        items.removeIf(each -> each.submittedBytes <= submitter.everConfirmedBytes());
    }

    /** Departures go first, or a trader that has left and then logged on again would keep its orders. */
    private void overtake() {
        List<OmsCall.Departure> departures = take(leavers);
        List<DirectBuffer> returns = leavers.isEmpty() ? take(logins) : List.of();
        calling = true;
        caller.accept(new OmsCall.Tick(id, departures, returns), reply -> {
            calling = false;
            if (reply instanceof OmsReply.Done
                    && Math.max(departures.size(), returns.size()) == OmsCall.Tick.MAX_DEPARTURES) {
                overtake();
            }
        });
    }

    private static <T> List<T> take(Deque<Overtaker<T>> items) {
        List<T> taken = new ArrayList<>();
        while (!items.isEmpty() && taken.size() < OmsCall.Tick.MAX_DEPARTURES) {
            taken.add(items.remove().item);
        }
        return taken;
    }
}
