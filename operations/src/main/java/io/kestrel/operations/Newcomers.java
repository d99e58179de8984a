package io.kestrel.operations;

import io.kestrel.client.OmsClient;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Brings groups that were added late up to what the others were told, before they are given anything to do. */
final class Newcomers {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Cluster cluster;
    private final Venue venue;
    private final Maintenance maintenance;

    Newcomers(Cluster cluster) {
        this.cluster = cluster;
        this.venue = cluster.venue();
        this.maintenance = new Maintenance(cluster, progress -> {});
    }

    /** A group that was registered after a trim cannot read from the start, and has no orders there to read about. */
    void startReading() throws IOException {
        for (BusCall.Register consumer : Setup.consumers(cluster.config())) {
            if (!Streams.kind(consumer.consumer()).equals("oms")) {
                continue;
            }
            BusCall.Cursors stream = cluster.bus().call(new BusCall.Describe(consumer.stream()), TIMEOUT);
            long trimmedId = stream.trimmed().id();
            if (trimmedId > 0
                    && stream.consumers().stream()
                            .anyMatch(cursor ->
                                    cursor.consumer().equals(consumer.consumer()) && cursor.id() <= trimmedId)) {
                cluster.node(maintenance.leaderOf(consumer.consumer()).name())
                        .control(call -> new NodeMessage.StartReading(call, consumer.stream(), stream.tail()), TIMEOUT);
            }
        }
    }

    /** An order-management group without accounts takes the first group's halts, limits and rules. */
    void copySettings() {
        OmsReply.Venue first = venue.groups().get(0).venue();
        for (OmsClient group : venue.groups()) {
            OmsReply.Venue own = group.venue();
            if (!own.accounts().isEmpty()) {
                continue;
            }
            if (own.state() != first.state()) {
                group.change(new OmsChange.SetTrading(0, first.state()));
            }
            if (own.ordersPerSecond() != first.ordersPerSecond() || own.openOrdersLimit() != first.openOrdersLimit()) {
                group.change(new OmsChange.SetLimits(0, first.ordersPerSecond(), first.openOrdersLimit()));
            }
            if (own.rulesVersion() < first.rulesVersion()) {
                group.change(new OmsChange.SetRules(first.rulesVersion()));
            }
            Map<Integer, TradingState> states = new HashMap<>();
            Venue.instrumentsOf(group)
                    .forEach(listing -> states.put(listing.instrument().id(), listing.state()));
            for (OmsReply.Listing listing : venue.instruments()) {
                if (states.get(listing.instrument().id()) != listing.state()) {
                    group.change(new OmsChange.SetTrading(listing.instrument().id(), listing.state()));
                }
            }
        }
    }

    /** A key that was revoked before a group came must not work there. */
    void copyRevocations() throws IOException {
        List<Identity> revoked = venue.groups().get(0).revocations();
        for (OmsClient group : venue.groups()) {
            Set<Identity> known = Set.copyOf(group.revocations());
            revoked.stream()
                    .filter(key -> !known.contains(key))
                    .forEach(key -> group.change(new OmsChange.Revoke(key)));
        }
        for (Identity key : revoked) {
            if (key.scope() != Scope.TRADE) {
                maintenance.revokeOnReplicas(key);
            }
        }
    }
}
