package io.kestrel.simulator.exchange;

import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.world.Host;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The replicas of one state machine, including any that are not members at present. */
public record Group(String name, List<Replica> replicas) {
    /** Of the running nodes that believe they lead, the one with the highest term. */
    public Optional<Replica> leader() {
        return replicas.stream()
                .filter(replica -> replica.hasRole("leader"))
                .max(Comparator.comparingLong(
                        replica -> replica.status().orElseThrow().term()));
    }

    public List<Replica> others(Replica than) {
        return replicas.stream().filter(replica -> !replica.equals(than)).toList();
    }

    public List<Host> hosts() {
        return replicas.stream().map(Replica::host).toList();
    }

    public List<Member> members() {
        return replicas.stream().map(Replica::member).toList();
    }

    /** Whether there is a leader, and every replica is admitted and has applied the leader's whole log. */
    public boolean isLevel() {
        long lastIndex =
                leader().flatMap(Replica::status).map(NodeStatus::lastIndex).orElse(-1L);
        return replicas.stream()
                .allMatch(replica ->
                        replica.isAdmitted() && replica.status().orElseThrow().appliedIndex() == lastIndex);
    }
}
