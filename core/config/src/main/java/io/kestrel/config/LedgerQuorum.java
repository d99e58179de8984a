package io.kestrel.config;

import io.kestrel.protocol.Streams;

/** How many ledgers keep the streams of an order-management group, and how many of those make a message safe. */
public record LedgerQuorum(int replicas, boolean placed) {
    /** For any stream of that group. */
    public static LedgerQuorum of(ClusterConfig config, String stream) {
        int group = Streams.source(stream);
        return new LedgerQuorum(
                config.members("oms-" + group).size(),
                config.placement().ledgers().containsKey(Streams.trades(group)));
    }

    public static int copiesNeeded(ClusterConfig config, String stream) {
        return of(config, stream).copiesNeeded(config.members(NodeConfig.LEDGER).size());
    }

    /** Of so many in the cluster: all, or one for each replica if the group is placed. */
    public int posting(int ledgers) {
        return placed ? Math.min(ledgers, replicas) : ledgers;
    }

    /** A majority of those that post, and two at least, unless the group itself has only one copy of its log. */
    public int copiesNeeded(int ledgers) {
        return Math.max(replicas == 1 ? 1 : 2, posting(ledgers) / 2 + 1);
    }
}
