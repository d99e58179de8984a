package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Pressure;
import io.kestrel.replication.Backoff;
import io.kestrel.replication.ReplicaSettings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How fit this node is to lead, whatever its role. That decides who stands first or takes over, and never a vote. */
final class Candidacy {
    /** For this long {@code status} says why a node gave up the lead. */
    private static final long EXPLAIN_NS = 600_000_000_000L;

    final Backoff givingWay = new Backoff();
    final Stamina stamina;
    final Vetting vetting;

    Pressure diskPressure = Pressure.NONE;
    long lostPackets;
    PeerMessage.@Nullable Reach reach;
    boolean retiring;

    /** The term in which this node was last prepared for a forced admission, or -1. */
    long preparedTerm = -1;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Applier applier;
    private final Installer installer;

    private final Vigil workers;
    private long nextLookNs;
    private String gaveWay = "";
    private long gaveWayNs;
    private boolean gaveWayAsUnfit;
    private boolean standsIn;
    private long standsInUntilNs;

    Candidacy(Platform platform, ReplicaSettings settings, History history, Applier applier, Installer installer) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.applier = applier;
        this.stamina = new Stamina(platform, applier.cost);
        this.installer = installer;
        this.vetting = new Vetting(platform, history);
        this.workers = new Vigil(platform, settings);
        this.nextLookNs = platform.nanoTime();
    }

    void poll(long nowNs) {
        stamina.poll(nowNs);
        if (nowNs - nextLookNs >= 0) {
            nextLookNs = nowNs + settings.heartbeatNs();
            workers.onLook(nowNs, platform.longestJobNs());
        }
    }

    /**
     * Whether the log's sync or any worker's job has not returned. Only the first bars a node from leading. Without a
     * worker it can serve for a while, which is better than no leader if every member is in that state.
     */
    boolean isDiskStuck(long nowNs) {
        return workers.isOverdue() || history.isDiskStuck(nowNs);
    }

    boolean canStand(long nowNs) {
        return !retiring
                && !installer.isBusy()
                && !history.isDiskStuck(nowNs)
                && !isUnprepared()
                && history.membership.placeOf(settings.name()) >= 0;
    }

    /**
     * Whether an admission has been forced, and neither this node's log nor the operator has told it what the others have
     * seen. A leader's first command says that, so it uses up every preparation from before its term.
     */
    boolean isUnprepared() {
        return isEraUnstarted() && (preparedTerm < 0 || history.hasCommandFrom(preparedTerm + 1));
    }

    boolean isEraUnstarted() {
        long eraStart = Eras.firstTerm(Eras.of(history.term()));
        return eraStart > 0 && !history.hasCommandFrom(eraStart);
    }

    /** Whether it has much to apply that needs no leader. */
    boolean isReplaying() {
        return applier.committedBacklogNs() > settings.electionTimeoutNs() / 2;
    }

    PeerMessage.Pupil asPupil() {
        return new PeerMessage.Pupil(history.commitIndex(), applier.appliedIndex(), installer.restoredIndex() > 0);
    }

    /** A node replays first, so that once elected it serves at once. */
    boolean shouldStand(long nowNs) {
        standsIn &= nowNs - standsInUntilNs < 0;
        return canStand(nowNs) && (standsIn || !isReplaying());
    }

    /**
     * A member that stands has replayed its log. If it lacks only the end of this node's, it cannot win, and the soonest
     * way to output is for this node to win, send it the rest and hand over. It wins only if a majority is ready without it.
     */
    void onRivalRefused(long rivalsLastIndex, long nowNs) {
        if (!applier.isFarFromEnd(rivalsLastIndex)) {
            standsIn = true;
            standsInUntilNs = nowNs + 3 * settings.electionTimeoutNs();
        }
    }

    /** How much later than others this node stands, because it could not serve at once. */
    long reluctanceNs() {
        long timeoutNs = settings.electionTimeoutNs();
        return Math.min(applier.backlogNs() / 2, 2 * timeoutNs)
                + (diskPressure == Pressure.NONE ? 0 : timeoutNs)
                + (workers.isOverdue() ? 2 * timeoutNs : 0)
                + (stamina.share.isStarved() ? timeoutNs / 2 : 0);
    }

    PeerMessage.Fitness fitness() {
        return new PeerMessage.Fitness(
                applier.appliedIndex(),
                applier.backlogNs(),
                history.store.worstRecentSyncNs(platform.nanoTime()),
                ownDiskPressure(),
                !history.membership.isBinding() && !installer.isBusy(),
                stamina.share.percent(),
                stamina.applyingPercent(),
                hasLatelyFailed() ? 0 : settings.zoneRankOf(settings.name()),
                isDiskStuck(platform.nanoTime()),
                installer.fetchingIndex());
    }

    /** What made it unfit may show only while it leads, so its zone does not bring the lead back soon. */
    private boolean hasLatelyFailed() {
        return gaveWayAsUnfit && platform.nanoTime() - gaveWayNs < EXPLAIN_NS;
    }

    void onGivingWay(String heir, String reason) {
        gaveWayAsUnfit = !reason.equals(Succession.OUTSIDE_ZONE);
        gaveWayNs = platform.nanoTime();
        givingWay.onUsed(gaveWayNs);
        gaveWay = " to " + heir + ", because " + reason;
    }

    /** What an operator should know of a node that works. */
    String remark(long nowNs, boolean leads) {
        if (!leads && !gaveWay.isEmpty() && nowNs - gaveWayNs < EXPLAIN_NS) {
            return "gave way " + TimeUnit.NANOSECONDS.toSeconds(nowNs - gaveWayNs) + " s ago" + gaveWay;
        }
        return stamina.isShortOfTime() ? stamina.share.describe() : "";
    }

    Pressure ownDiskPressure() {
        return history.isFull() ? Pressure.FULL : diskPressure;
    }
}
