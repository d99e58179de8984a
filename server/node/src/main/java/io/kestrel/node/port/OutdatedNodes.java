package io.kestrel.node.port;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;

/**
 * Turns away a gateway, ledger, feed, API or keeper whose release does not know this group's rules. It would pass over what
 * those have added to the group's output, and a ledger would then store less than it confirms.
 */
public final class OutdatedNodes {
    private final ClusterConfig config;

    public OutdatedNodes(ClusterConfig config) {
        this.config = config;
    }

    void check(CallerSession session, int startedRules) {
        Link link = session.link;
        if (session.isClosed() || link.knownRules() >= startedRules || !readsOutput(link.identity())) {
            return;
        }
        String cause = "refused: " + link.identity().subject() + " knows the rules only up to version "
                + link.knownRules() + ", and version " + startedRules + " has started; upgrade it";
        session.send(new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, cause));
        link.fail(new MalformedException(cause));
    }

    /** One that holds the cluster's secret has a replica's scope. Groups learn each other's rules from their streams. */
    private boolean readsOutput(Identity key) {
        return key.scope() == Scope.NODE
                ? config.everyNode().stream()
                        .anyMatch(node -> !node.isReplica() && node.name().equals(key.subject()))
                : key.scope().isOfNode();
    }
}
