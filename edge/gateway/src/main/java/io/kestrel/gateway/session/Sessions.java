package io.kestrel.gateway.session;

import io.kestrel.client.Timers;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.gateway.session.submit.AccountShare;
import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.ProcessorShare;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/** The trading sessions of one loop, whatever their wire format, and its links to order management. */
public final class Sessions {
    /** Any trader may leave this much unread. Those who leave more share {@link #SHARED_QUEUED_BYTES}. */
    static final long LEAST_QUEUED_BYTES = 32 << 10;

    private static final long SHARED_QUEUED_BYTES = 64 << 20;

    /** More polls got orders in sooner, but cost cores and made trades slower: see journal/gateway-pace.md. */
    private static final int POLLS_PER_ANSWER = 12;

    private static final long MOST_QUEUED_BYTES = 4 << 20;

    private static final long SECOND_NS = 1_000_000_000;
    private static final long LOGON_NS = SECOND_NS / 50;

    final Platform platform;
    final AccountPlacement placement = new AccountPlacement();
    final Traffic traffic;
    final Relief relief;
    final RangePlacement ranges;
    final Tuning tuning;

    private final Timers timers = new Timers();
    private final List<OmsGroup> groups = new ArrayList<>();
    private final Int2ObjectHashMap<AccountShare> shares = new Int2ObjectHashMap<>();

    /** Not by account, or a revoked key could use up its successor's. */
    private final Map<Identity, Allowance> logonsByKey = new HashMap<>();

    private final Key nodeKey;
    private int longQueues;
    private long polledNs;

    /** The longest recent time between two polls, and its end. */
    private long pauseNs;

    private long pauseEndNs;

    public Sessions(Platform platform, ClusterConfig config, Key nodeKey) {
        this.platform = platform;
        this.traffic = new Traffic(platform);
        this.nodeKey = nodeKey;
        this.polledNs = platform.nanoTime();
        this.pauseEndNs = polledNs;
        this.tuning = config.tuning();
        this.relief = new Relief(platform, nodeKey);
        this.ranges = new RangePlacement(platform, groups, placement);
        onGrowth(config);
    }

    /** Links to the order-management groups that are new in the cluster's file. */
    public void onGrowth(ClusterConfig config) {
        relief.setGateways(config.members(NodeConfig.GATEWAY));
        while (groups.size() < config.groups("oms")) {
            OmsGroup group = new OmsGroup(platform, config, groups.size() + 1, nodeKey, this::doubtAccountsOf);
            groups.add(group);
            placement.add(group);
        }
    }

    /**
     * Starts a session for an authenticated key. The port later gets a {@link TraderMessage.LoggedOn} or is closed. Nothing
     * shows when the logon was sent, so it counts as old as its connection, which opened at {@code openedNs}.
     */
    public Session logOn(
            Identity identity, Identity origin, TraderMessage.Logon logon, TraderPort port, long openedNs) {
        Session session = new Session(this, identity, origin, logon, port, openedNs);
        relief.sessions.add(session);
        session.open();
        return session;
    }

    /** The same for a broker. */
    public RangeSession logOn(
            Identity identity, Identity origin, TraderMessage.BrokerLogon logon, BrokerPort port, long openedNs) {
        RangeSession session = new RangeSession(this, identity, origin, logon, port, openedNs);
        session.open();
        return session;
    }

    public ProcessorShare processorShare() {
        return relief.share;
    }

    /**
     * How long the loop may let input gather between polls. It is a small part of what an answer takes anyway, so it suits a
     * quick disk as well as a slow one, and batches grow by themselves when the venue falls behind.
     */
    public long pollIntervalNs() {
        return traffic.usualWaitNs() / POLLS_PER_ANSWER;
    }

    public Timers timers() {
        return timers;
    }

    /** How many times the reports streams have been searched for missed reports. */
    public long scans() {
        return groups.stream().mapToLong(group -> group.catchUp.started()).sum();
    }

    /** How far this loop has read each reports stream, without checksums. It can show what a forced survivor lacks. */
    public List<NodeStatus.Input> reportsSeen() {
        return IntStream.range(0, groups.size())
                .mapToObj(i -> new NodeStatus.Input(
                        Streams.reports(i + 1), new Position(groups.get(i).feed.lastId(), 0), new Epoch("", 0, 0), 0))
                .toList();
    }

    /** Which groups cannot be reached, and why. Empty if all is well. */
    public String trouble() {
        return groups.stream()
                .filter(group -> !group.submitter.hasLeader())
                .map(OmsGroup::describe)
                .collect(Collectors.joining("; "));
    }

    /** One group without a leader must not take the gateway away from the other groups' traders, so it stays ready. */
    public void measure(Readings out) {
        out.readyIf(groups.stream().anyMatch(group -> group.submitter.hasLeader()));
        out.add(Metric.QUEUE_ITEMS, "timers", timers.size());
        out.add(Metric.QUEUE_ITEMS, "slow_readers", longQueues);
        traffic.measure(out);
        for (OmsGroup group : groups) {
            group.submitter.measure(out);
            out.add(Metric.QUEUE_ITEMS, "catching_up", group.catchUp.waiting());
        }
    }

    /** Sends what the sessions were given in this cycle, and returns whether work is left. */
    public boolean poll(long nowNs) {
        if (nowNs - polledNs >= Math.min(pauseNs, Logout.NOTICED_PAUSE_NS) || nowNs - pauseEndNs > Logout.RECENT_NS) {
            pauseNs = nowNs - polledNs;
            pauseEndNs = nowNs;
        }
        polledNs = nowNs;
        relief.poll(nowNs);
        boolean more = timers.poll(nowNs);
        for (int i = 0; i < groups.size(); i++) {
            groups.get(i).poll(nowNs);
        }
        return more;
    }

    /** Logs an exception in the work for one connection, and returns what to tell its trader. */
    public String logFault(Object who, Throwable fault) {
        platform.log("closing the connection of " + who + ": it caused " + fault + " at "
                + Arrays.stream(fault.getStackTrace()).limit(5).toList());
        return "the gateway failed while it served this connection; its log has the cause";
    }

    private void doubtAccountsOf(OmsGroup recovered) {
        placement.doubt(recovered);
        ranges.doubt(recovered);
    }

    long polledNs() {
        return polledNs;
    }

    /** For how long this loop has lately sent nothing to anybody. Input is read before the poll that follows a pause. */
    long recentPauseNs() {
        return Math.max(pauseNs, platform.nanoTime() - polledNs);
    }

    /** Counts a trade or watch key's logon and returns zero, or returns how long it must wait before it asks again. */
    long admitLogon(Identity key) {
        long nowNs = platform.nanoTime();
        Allowance logons = logonsByKey.computeIfAbsent(key, first -> new Allowance(nowNs, 2 * SECOND_NS, SECOND_NS));
        long waitNs = logons.waitNs(nowNs);
        if (waitNs == 0) {
            logons.spend(nowNs, LOGON_NS);
        }
        return waitNs;
    }

    AccountShare shareOf(int account) {
        return shares.computeIfAbsent(account, key -> new AccountShare(platform, tuning.reportRetentionBytes()));
    }

    /** One trader's share of the memory for unread reports. */
    long queueLimitBytes() {
        return Math.max(LEAST_QUEUED_BYTES, Math.min(MOST_QUEUED_BYTES, SHARED_QUEUED_BYTES / (longQueues + 1)));
    }

    void countLongQueues(int change) {
        longQueues += change;
    }
}
