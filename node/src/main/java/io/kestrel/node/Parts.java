package io.kestrel.node;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.Replica;
import io.kestrel.stream.Buffers;
import io.kestrel.stream.Host;
import io.kestrel.stream.Proposer;
import io.kestrel.stream.Relay;
import java.util.Map;

/** The pieces of one replica that its duties share. */
record Parts(
        Platform platform,
        ClusterConfig config,
        String group,
        Buffers buffers,
        Host host,
        Replica replica,
        Proposer proposer,
        Map<String, Relay> relays) {
    Relay relay(String results) {
        return relays.computeIfAbsent(results, unused -> new Relay());
    }

    String kind() {
        return Streams.kind(group);
    }
}
