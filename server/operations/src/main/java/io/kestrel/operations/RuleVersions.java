package io.kestrel.operations;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Starts a new version of a group's rules, once every member can apply it and every other node can read its output. */
public final class RuleVersions {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final String group;

    public RuleVersions(Cluster cluster, String group) {
        if (!cluster.config().replicatedGroups().contains(group)
                || Streams.kind(group).equals("bus")) {
            throw new IllegalArgumentException("the cluster has no order-management or matching group named " + group);
        }
        this.cluster = cluster;
        this.group = group;
    }

    /** The nodes outside the group that have not said that they know this version. */
    public List<String> readersLacking(int version) {
        return cluster.config().readersOf(group).stream()
                .filter(reader -> ask(reader.member()).map(Rules::known).orElse(0) < version)
                .map(NodeConfig::name)
                .toList();
    }

    private Optional<Rules> ask(Member member) {
        try {
            NodeClient node = cluster.connections().node(member);
            return Optional.of(Rules.CODEC.decode(node.control(NodeMessage.GetRules::new, TIMEOUT)));
        } catch (KestrelException silent) {
            return Optional.empty();
        }
    }

    /** Asks the members that the group's leader names. Empty for one that does not answer. */
    public Map<String, Optional<Rules>> byMember() throws IOException {
        Map<String, Optional<Rules>> rules = new TreeMap<>();
        for (Member member : requireNonNull(
                        new Maintenance(cluster, line -> {}).leaderOf(group).replica())
                .members()) {
            rules.put(member.name(), ask(member));
        }
        return rules;
    }

    public static String waitsFor(int version, List<String> nodes) {
        return "version " + version + " of the rules waits for " + String.join(", ", nodes)
                + ". Start each on a release that knows it, or take it out of the cluster's file";
    }

    public void start(int version) throws IOException {
        byMember().forEach((member, answer) -> {
            Rules rules = answer.orElseThrow(() -> new KestrelException(waitsFor(version, List.of(member))));
            if (version < rules.started()) {
                throw new IllegalArgumentException(
                        "the rules are at version " + rules.started() + " and cannot go back");
            }
            if (version > rules.known()) {
                throw new KestrelException(
                        member + " knows the rules only up to version " + rules.known() + "; upgrade it first");
            }
        });
        List<String> lacking = readersLacking(version);
        if (!lacking.isEmpty()) {
            throw new KestrelException(waitsFor(version, lacking));
        }
        List<Member> members = cluster.config().members(group);
        if (Streams.kind(group).equals("oms")) {
            cluster.connections().oms(members).change(new OmsChange.SetRules(version));
        } else {
            cluster.connections()
                    .group(members)
                    .call(
                            false,
                            Rules.Start.CODEC.encode(
                                    new Rules.Start(cluster.adminKey().identity(), version)),
                            TIMEOUT);
        }
    }
}
