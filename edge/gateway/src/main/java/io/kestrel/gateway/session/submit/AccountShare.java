package io.kestrel.gateway.session.submit;

import io.kestrel.config.Tuning;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;

/**
 * How often one account may cause work that leads to nothing, and send requests whose reports push out everybody's
 * older ones. It outlives the account's connections. An account that is over its share waits, because a refusal would be one more report to keep.
 */
public final class AccountShare {
    private static final long SECOND_NS = 1_000_000_000;
    private static final long WASTE_NS = SECOND_NS / 1_000;

    /** About what the reports of a request take: its answer, and the end of an order. */
    private static final long REPORT_BYTES_PER_REQUEST = 64;

    /** A broker's key has the share of at most this many accounts. */
    private static final int MOST_KEY_WEIGHT = 32;

    /** With the longest client order ID. */
    private static final int MOST_WEIGHT_OF_A_REQUEST = 3;

    /** An account may write this part of the retained reports at once, and as much again in each period. */
    private static final int RETENTION_PARTS = 4;

    private static final long RETENTION_PERIOD_NS = 300 * SECOND_NS;

    /** However few reports are retained, an account has 10,000 requests a second. */
    private static final long MOST_REQUEST_NS = SECOND_NS / 10_000;

    /** The longest that a round of its requests, cancels included, waits for this share, unless it is a broker's that is slowed. */
    private static final long MOST_REQUEST_DEBT_NS = SECOND_NS / 5;

    /** A trader who was sent away and comes back may know no other gateway, and is left alone for this long. */
    private static final long STAY_NS = 60 * SECOND_NS;

    /** Shed requests have been answered after this long. */
    private static final long SHED_ANSWER_NS = 5 * SECOND_NS;

    private final Platform platform;
    private final Allowance waste;
    private final Allowance requests;
    private final int weight;
    private final long requestNs;
    private final long burstNs;
    private long countedRequest;
    private long countedNs;
    private long uncountedBytes;
    private long staysUntilNs;
    private long shedNs;

    public AccountShare(Platform platform, long retentionBytes) {
        this(platform, retentionBytes, 1, 1);
    }

    private AccountShare(Platform platform, long retentionBytes, int weight, double slowdown) {
        this.weight = weight;
        long burstRequests = Math.max(1, retentionBytes / RETENTION_PARTS / REPORT_BYTES_PER_REQUEST);
        this.requestNs = Math.max(
                1, (long) (slowdown * Math.min(MOST_REQUEST_NS, RETENTION_PERIOD_NS / burstRequests)) / weight);
        this.burstNs = Math.max(5 * SECOND_NS, Math.min(RETENTION_PERIOD_NS, burstRequests * requestNs));
        this.requests = new Allowance(platform.nanoTime(), burstNs, (long) (slowdown * MOST_REQUEST_DEBT_NS));
        this.countedNs = platform.nanoTime();
        this.staysUntilNs = countedNs;
        this.shedNs = countedNs - SHED_ANSWER_NS;
        this.platform = platform;
        this.waste = new Allowance(platform.nanoTime(), 5 * SECOND_NS, 2 * SECOND_NS);
    }

    /**
     * The share of so many of its key's accounts, for one session of a broker. It starts with no requests saved up, so moving earns none.
     * It gets fewer requests if the key would otherwise fill the room for reports sooner than one account fills the usual part.
     */
    public static AccountShare ofBroker(Platform platform, Tuning tuning, int accounts, int keysAccounts) {
        int keyWeight = Math.min(MOST_KEY_WEIGHT, keysAccounts);
        int weight = (int) Math.max(1, keyWeight * (long) accounts / keysAccounts);
        double keysBytes = (RETENTION_PARTS - 1.0) / RETENTION_PARTS * keyWeight * tuning.reportRetentionBytes();
        AccountShare share = new AccountShare(
                platform, tuning.reportRetentionBytes(), weight, Math.max(1, keysBytes / tuning.mostReportBytes()));
        share.requests.spend(platform.nanoTime(), share.burstNs);
        return share;
    }

    /** For how many accounts it counts. */
    int weight() {
        return weight;
    }

    public boolean maySendAway(long nowNs) {
        return nowNs - staysUntilNs >= 0;
    }

    public void onSentAway(long nowNs) {
        staysUntilNs = nowNs + STAY_NS;
    }

    void onShed(long nowNs) {
        shedNs = nowNs;
    }

    /** To slow a trader for being late or shed would only make its next requests later, cancels included. */
    boolean isWaste(Report numbered) {
        return numbered.kind == Report.Kind.REFUSED
                && numbered.outcome != Outcome.EXPIRED
                && numbered.outcome != Outcome.NOT_OPEN
                && !(numbered.outcome == Outcome.OVERLOADED && platform.nanoTime() - shedNs < SHED_ANSWER_NS);
    }

    /** Both reports of a request repeat it. */
    void onClientOrderId(int length) {
        uncountedBytes += 2L * length;
    }

    void onWaste() {
        waste.spend(platform.nanoTime(), WASTE_NS / weight);
    }

    /** Whether a second's worth is left of its requests and of its waste. */
    boolean isAmple() {
        long secondAgoNs = platform.nanoTime() - SECOND_NS;
        return !requests.isSpent(secondAgoNs) && !waste.isSpent(secondAgoNs);
    }

    long savedRequests() {
        return requests.savedNs(platform.nanoTime()) / requestNs;
    }

    boolean isWasteful() {
        return waste.isSpent(platform.nanoTime());
    }

    /**
     * Counts what the account has sent through other gateways, beyond its steady rate, so that moving earns no new share.
     * It may have had the longest IDs. When it was sent is not known here, so a sixteenth of a whole share is left.
     */
    public void onLoggedOn(long lastRequest) {
        long nowNs = platform.nanoTime();
        long elsewhereNs =
                Math.max(0, lastRequest - countedRequest) * MOST_WEIGHT_OF_A_REQUEST * requestNs - (nowNs - countedNs);
        requests.spend(nowNs, Math.max(0, Math.min(elsewhereNs, burstNs - burstNs / 16)));
        countedRequest = lastRequest;
        countedNs = nowNs;
    }

    /** Counts the account's requests through this number, and returns whether more may go. */
    boolean hasRoomAfter(long answeredRequest) {
        long nowNs = platform.nanoTime();
        if (answeredRequest > countedRequest) {
            requests.spend(
                    nowNs, (answeredRequest - countedRequest + uncountedBytes / REPORT_BYTES_PER_REQUEST) * requestNs);
            uncountedBytes %= REPORT_BYTES_PER_REQUEST;
            countedRequest = answeredRequest;
            countedNs = nowNs;
        }
        return !requests.isSpent(nowNs) && !isWasteful();
    }
}
