package io.kestrel.node;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Buffers;
import io.kestrel.stream.Host;
import io.kestrel.stream.Proposer;

/** The pieces of one replica that its duties share. */
record Parts(Platform platform, ClusterConfig config, String group, Buffers buffers, Host host, Proposer proposer) {
    String kind() {
        return Streams.kind(group);
    }
}
