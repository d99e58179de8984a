package io.kestrel.gateway;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;

/** One loop of a gateway process. */
public final class Gateway {
    public Gateway(Platform platform, ClusterConfig config, String nodeName, Key nodeKey) {
        platform.log("gateway " + config.node(nodeName).name() + " starts as " + nodeKey);
    }
}
