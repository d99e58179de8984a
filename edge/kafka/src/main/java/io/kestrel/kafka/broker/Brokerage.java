package io.kestrel.kafka.broker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The live brokers' settings, and our rights on their cluster. A broker that does not answer stops nothing, like one that is down.
 *
 * @param mayAbort whether we may end a transaction that the coordinator has lost, as {@link io.kestrel.kafka.publish.Fence} must
 */
record Brokerage(int known, List<BrokerSettings> answered, List<Node> silent, boolean mayAbort) {
    private static final String NO_RIGHT = "Kestrel lacks the right to Alter Kafka's cluster, so if a power cut in the"
            + " middle of a fence takes its transactional ID, stock consumers wait until the right is granted";

    static Brokerage of(Brokers brokers, Collection<Node> known) {
        List<BrokerSettings> answered = new ArrayList<>();
        List<Node> silent = new ArrayList<>();
        for (Node broker : known) {
            try {
                if (!broker.isFenced()) {
                    answered.add(BrokerSettings.of(brokers, broker));
                }
            } catch (TimeoutException e) {
                silent.add(broker);
            }
        }
        if (answered.isEmpty()) {
            throw new TimeoutException("no broker tells its settings");
        }
        Set<AclOperation> rights = Brokers.await(brokers.admin()
                .describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                .authorizedOperations());
        return new Brokerage(known.size(), answered, silent, rights != null && rights.contains(AclOperation.ALTER));
    }

    void require(int replicas) {
        answered.forEach(broker -> broker.require(replicas));
    }

    List<String> notes(int replicas) {
        List<String> notes = new ArrayList<>();
        for (BrokerSettings broker : answered) {
            ReportedSettings.refusal(() -> broker.require(replicas)).ifPresent(notes::add);
            broker.slowFailover().filter(note -> known > 1).ifPresent(notes::add);
        }
        silent.forEach(broker -> notes.add(
                "Kafka's broker " + broker.id() + " at " + broker.host() + ":" + broker.port() + " does not answer"));
        if (!mayAbort) {
            notes.add(NO_RIGHT);
        }
        return notes;
    }
}
