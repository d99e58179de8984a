package io.kestrel.operations.growth;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.platform.Release;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;

/** Refuses what is not safe in the middle of an upgrade. */
public final class Upgraded {
    private static final Duration CALL = Duration.ofSeconds(10);

    private Upgraded() {}

    static void require(Cluster cluster, Collection<String> groups, String reason) throws IOException {
        for (String group : groups) {
            if (rulesOf(cluster, group) < Release.RULES) {
                throw new KestrelException(
                        group + " has not started this release's rules. Upgrade every node first, since " + reason);
            }
        }
    }

    /** The version that a group has started. */
    public static int rulesOf(Cluster cluster, String group) throws IOException {
        AtomicInteger started = new AtomicInteger();
        new Maintenance(cluster, line -> {})
                .askLeader(
                        group,
                        leader -> started.set(Rules.CODEC
                                .decode(leader.control(NodeMessage.GetRules::new, CALL))
                                .started()));
        return started.get();
    }
}
