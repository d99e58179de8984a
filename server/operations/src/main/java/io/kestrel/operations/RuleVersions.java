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
                .filter(reader -> !knows(reader, version))
                .map(NodeConfig::name)
                .toList();
    }

    private boolean knows(NodeConfig reader, int version) {
        try {
            NodeClient node = cluster.connections().node(reader.member());
            return Rules.CODEC
                            .decode(node.control(NodeMessage.GetRules::new, TIMEOUT))
                            .known()
                    >= version;
        } catch (KestrelException silentOrOld) {
            return false;
        }
    }

    /** Asks the members that the group's leader names. Fails unless every one answers. */
    public Map<String, Rules> byMember() throws IOException {
        Map<String, Rules> rules = new TreeMap<>();
        for (Member member : requireNonNull(
                        new Maintenance(cluster, line -> {}).leaderOf(group).replica())
                .members()) {
            rules.put(
                    member.name(),
                    Rules.CODEC.decode(cluster.connections().node(member).control(NodeMessage.GetRules::new, TIMEOUT)));
        }
        return rules;
    }

    public static String waitsFor(int version, List<String> readers) {
        return "version " + version + " of the rules waits for " + String.join(", ", readers)
                + ". Start each on a release that knows it, or take it out of the cluster's file";
    }

    public void start(int version) throws IOException {
        byMember().forEach((member, rules) -> {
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
