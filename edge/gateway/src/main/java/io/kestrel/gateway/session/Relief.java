package io.kestrel.gateway.session;

import io.kestrel.client.NodeConnection;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.ProcessorShare;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends traders away from a loop that is starved of processor time, while another gateway fares much better. A trader cannot tell a slow gateway
 * from a slow venue, so it is for the gateway to say. They go a part at a time, and only until the loop keeps up.
 */
final class Relief {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int PARTS = 2;

    final ProcessorShare share;

    /** The loop's open ones, oldest first. */
    final Set<Session> sessions = new LinkedHashSet<>();

    private final Platform platform;
    private final Key key;
    private final Map<Member, NodeConnection> others = new LinkedHashMap<>();
    private List<Member> gateways = List.of();

    /** One that has said since the last reading that it fares much better, or empty. */
    private String reliever = "";

    Relief(Platform platform, Key key) {
        this.platform = platform;
        this.key = key;
        this.share = new ProcessorShare(platform);
    }

    void setGateways(List<Member> all) {
        gateways = all.stream()
                .filter(gateway -> !gateway.name().equals(key.identity().subject()))
                .toList();
    }

    void poll(long nowNs) {
        if (!share.poll(nowNs)) {
            return;
        }
        others.values().forEach(other -> other.poll(nowNs));
        if (!share.isStarved()) {
            others.values().forEach(NodeConnection::close);
        }
        others.values().removeIf(NodeConnection::isClosed);
        if (share.isStarved()) {
            if (!reliever.isEmpty()) {
                sendSomeAway(nowNs);
            }
            gateways.forEach(this::ask);
        }
        reliever = "";
    }

    private void ask(Member gateway) {
        var unused = others.computeIfAbsent(gateway, absent -> new NodeConnection(platform, gateway, key))
                .status(PATIENCE)
                .thenAccept(this::onStatus);
    }

    private void onStatus(NodeStatus other) {
        if (other.waitingFor().isEmpty() && share.isOutdoneBy(other.processorPercent())) {
            reliever = other.name();
        }
    }

    private void sendSomeAway(long nowNs) {
        List<Session> leaving = sessions.stream()
                .filter(session -> session.maySendAway(nowNs))
                .limit(sessions.size() / PARTS + 1)
                .toList();
        if (!leaving.isEmpty()) {
            String cause = "this gateway is slow, and " + reliever + " is not: " + share.describe();
            platform.log("sending " + leaving.size() + " traders away, because " + cause);
            leaving.forEach(session -> session.sendAway(nowNs, cause));
        }
    }
}
