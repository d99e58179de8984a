package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.GroupClock;
import io.kestrel.requests.IdleShelf;
import io.kestrel.requests.PastBook;
import io.kestrel.requests.RequestRecord;
import io.kestrel.requests.RequestSource;
import io.kestrel.requests.Shelf;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One order-management group's record of requests, as an operator reads it. */
public record RecordedRequests(Cluster cluster, int omsGroup) {
    private static final Duration STATUS = Duration.ofSeconds(5);

    /** The running ledgers, and the folders of this machine's stopped ones. Any of them may have had the group under an earlier placement. */
    public List<RequestSource> copies() throws IOException {
        List<RequestSource> copies = new ArrayList<>();
        for (NodeConfig ledger : possibleHolders()) {
            long fromMs = ledgers().contains(ledger) ? 0 : keptFromMs();
            copies.add(
                    LedgerRecord.isStoppedHere(cluster, ledger)
                            ? new IdleShelf(
                                    new Shelf(ledger.dataDir(), cluster.config().id(), omsGroup), () -> fromMs)
                            : running(ledger));
        }
        return copies;
    }

    /** Its own ledgers, and then the others. */
    public List<NodeConfig> possibleHolders() {
        return Stream.concat(ledgers().stream(), Ledgers.all(cluster.config()).stream())
                .distinct()
                .toList();
    }

    public List<NodeConfig> ledgers() {
        List<NodeConfig> ledgers = Ledgers.posting(cluster.config(), Streams.trades(omsGroup));
        if (ledgers.isEmpty()) {
            throw new KestrelException("the cluster has no ledger");
        }
        return ledgers;
    }

    public RequestSource running(NodeConfig ledger) {
        return new LedgerClient(cluster.node(ledger.name())).requests(omsGroup);
    }

    /** The earliest time that some ledger should still have. */
    public long keptFromMs() {
        int days = Ledgers.requestRetentionDays(cluster.config(), omsGroup);
        return Math.max(0, System.currentTimeMillis() - Duration.ofDays(days).toMillis());
    }

    /** Whether the restore that began a generation is proved to have lost nothing. Any other moves the changes' IDs to its range. */
    public boolean lostNothingAt(int generation) {
        try {
            String leader = new Maintenance(cluster, progress -> {})
                    .leaderOf("oms-" + omsGroup)
                    .name();
            Positions now = Positions.of(cluster.node(leader).status(STATUS));
            return Generations.of(now.output(Streams.changes(omsGroup)).last().id()) < generation;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Whether the restore that began a generation went on from beyond a book's time. A backup and a promotion have all groups at the same result,
     * so any group's record can show that.
     */
    public boolean keptResultsOf(PastBook book, int generation) {
        try {
            for (int group = 1; group <= cluster.config().groups("oms"); group++) {
                if (book.isPassedIn(new RequestRecord(new RecordedRequests(cluster, group).copies()), generation)) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Has the group end its part. */
    public void cut(Duration timeout) {
        var members = cluster.config().members("oms-" + omsGroup);
        cluster.connections().group(members).call(false, OmsCall.CODEC.encode(new OmsCall.SealRequests()), timeout);
    }

    /** Returns once the group's date is past a time. It waits only for as long as a right clock can be ahead of that date. */
    public void awaitDate(long timeMs, Duration timeout) throws IOException {
        awaitDate(cluster.venue().groups().get(omsGroup - 1).within(timeout), timeMs);
    }

    /** Until the upgrade from 0.7.0 is finished no leader can be asked, and the caller's own clock must do. */
    static void awaitDate(OmsClient group, long timeMs) throws IOException {
        OmsReply.Venue venue = group.venue();
        if (venue.rulesVersion() >= OmsCall.GetDate.RULES
                && !Await.until(
                        Duration.ofMillis(GroupClock.FOLLOWED_MS),
                        () -> group.date().timeMs() > timeMs)) {
            throw new IllegalArgumentException(Instant.ofEpochMilli(timeMs) + " is not yet past: the date of oms-"
                    + venue.group() + " is " + Instant.ofEpochMilli(group.date().timeMs()));
        }
    }

    /** Where the group's stream ends now. */
    public Recorded.Point end(Duration timeout) {
        OmsClient group = cluster.connections()
                .oms(cluster.config().members("oms-" + omsGroup))
                .within(timeout);
        return group.query(new OmsCall.GetRequestRecord(), OmsReply.RequestRecord.class)
                .end();
    }
}
