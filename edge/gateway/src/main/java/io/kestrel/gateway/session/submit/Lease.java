package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Submission;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Tells one group that this loop lives, and which traders have left it. Both go with the batches. While those are held up
 * they also go as calls, which the group never holds back, so cancel-on-disconnect is neither set off nor delayed by a backlog.
 */
public final class Lease {
    private static final long RENEWAL_NS = TimeUnit.MILLISECONDS.toNanos(Submission.LEASE_RENEWAL_MS);

    private static final long HELD_UP_NS = 2_000_000_000L;

    private record Holder(int account, long token) {}

    private static final class Leaver {
        final OmsCall.Departure departure;
        /** Its disconnect is applied once this much of all that has been submitted is. */
        long submittedBytes = Long.MAX_VALUE;

        Leaver(OmsCall.Departure departure) {
            this.departure = departure;
        }
    }

    public final long id;

    private final Submitter submitter;
    private final BiConsumer<OmsCall, Consumer<OmsReply>> caller;
    private final Deque<Leaver> leavers = new ArrayDeque<>();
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
    public void onLogIn(int account, long token) {
        holders.add(new Holder(account, token));
    }

    public boolean isHeldBy(int account, long token) {
        return holders.contains(new Holder(account, token));
    }

    public void logOut(int account, long token) {
        logOutInTurn(account, token);
        leavers.add(new Leaver(new OmsCall.Departure(account, token)));
    }

    /** It never goes as a call, and so stays behind the login of a trader that has returned. */
    public void logOutInTurn(int account, long token) {
        Submission.disconnect(submitter.control(), account, token);
        holders.remove(new Holder(account, token));
    }

    /** Whether batches had waited for long at the last renewal, with none confirmed. */
    public boolean isHeldUp() {
        return renewedNs - movedNs >= HELD_UP_NS;
    }

    public void poll(long nowNs) {
        // Brokers hold no lease. A renewal that nobody needs does nothing, but its confirmation tells the log's time.
        boolean renews = !holders.isEmpty() || (submitter.clock.hasBrokers() && submitter.waitNs(nowNs) == 0);
        if (nowNs - renewedNs < RENEWAL_NS || (!renews && leavers.isEmpty())) {
            return;
        }
        renewedNs = nowNs;
        if (submitter.waitNs(nowNs) == 0 || confirmedBytes != submitter.everConfirmedBytes()) {
            confirmedBytes = submitter.everConfirmedBytes();
            movedNs = nowNs;
        }
        if (!submitter.hasWaitingControl()) {
            leavers.forEach(
                    leaver -> leaver.submittedBytes = Math.min(leaver.submittedBytes, submitter.everSubmittedBytes()));
        }
        leavers.removeIf(leaver -> leaver.submittedBytes <= submitter.everConfirmedBytes());
        if (!calling && (submitter.hasWaitingControl() || submitter.waitNs(nowNs) >= RENEWAL_NS / 2)) {
            overtake();
        }
        if (renews && submitter.hasRoomForControl()) {
            Submission.lease(submitter.control(), id);
        }
    }

    private void overtake() {
        List<OmsCall.Departure> departures = leavers.stream()
                .limit(OmsCall.Tick.MAX_DEPARTURES)
                .map(leaver -> leaver.departure)
                .toList();
        departures.forEach(sent -> leavers.remove());
        calling = true;
        caller.accept(new OmsCall.Tick(id, departures), reply -> {
            calling = false;
            if (reply instanceof OmsReply.Done && departures.size() == OmsCall.Tick.MAX_DEPARTURES) {
                overtake();
            }
        });
    }
}
