package io.kestrel.gateway.session;

import io.kestrel.gateway.session.submit.Lease;
import io.kestrel.protocol.Submission;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The time that traders have to log on again before their ended sessions are logged out. It runs only while the group could take a
 * logon. Logins travel in the batches, so a stretch of time counts once a confirmed batch has ended it, and only if it was short.
 */
final class GracePeriods {
    private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(Submission.LEASE_MS);

    /** The sessions here still hold the lease, whose renewals are confirmed twice as often. */
    private static final long SHORT_NS = 2 * TimeUnit.MILLISECONDS.toNanos(Submission.LEASE_RENEWAL_MS);

    /** What a longer stretch counts for, so that the periods end even in a group that is always slow. */
    private static final long STALL_NS = 100_000_000;

    private record Period(int account, long token, long endNs) {}

    private final Lease lease;
    private final ArrayDeque<Period> periods = new ArrayDeque<>();
    private long confirmedBytes;
    private long confirmedNs;
    private long polledNs;

    /** All the time that has counted. */
    private long countedNs;

    /** What will count of the time since the last confirmation, if the next comes soon. */
    private long pendingNs;

    GracePeriods(Lease lease, long nowNs) {
        this.lease = lease;
        this.confirmedNs = nowNs;
        this.polledNs = nowNs;
    }

    void start(int account, long token) {
        periods.add(new Period(account, token, countedNs + Math.max(STALL_NS, stretchNs()) + PERIOD_NS));
    }

    /** The group is {@code reachable} while its leader is in sight and its reports are being read. */
    void poll(long nowNs, boolean reachable, long everConfirmedBytes) {
        pendingNs += reachable ? nowNs - polledNs : 0;
        polledNs = nowNs;
        if (everConfirmedBytes == confirmedBytes) {
            return;
        }
        countedNs += stretchNs();
        pendingNs = 0;
        confirmedBytes = everConfirmedBytes;
        confirmedNs = nowNs;
        while (!periods.isEmpty() && periods.element().endNs <= countedNs) {
            Period over = periods.remove();
            lease.logOutInTurn(over.account, over.token);
        }
    }

    private long stretchNs() {
        return polledNs - confirmedNs <= SHORT_NS ? pendingNs : Math.min(pendingNs, STALL_NS);
    }
}
