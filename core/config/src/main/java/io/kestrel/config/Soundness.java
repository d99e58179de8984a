package io.kestrel.config;

import io.kestrel.platform.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** What a cluster's nodes must agree on among themselves, beyond what each table says alone. */
final class Soundness {
    private static final int MAX_MEMBERS = 7;

    private Soundness() {}

    /** A node may share nothing with the cluster's file, or with the nodes before it. */
    static void checkApart(NodeConfig node, List<NodeConfig> earlier, Path file, Section section) {
        if (file.startsWith(node.dataDir()) || node.dataDir().startsWith(file.resolveSibling("secrets"))) {
            throw section.error("data_dir", "must be apart from this file and the secrets beside it");
        }
        if (Set.copyOf(node.addresses()).size() < node.addresses().size()) {
            throw section.error("address", node.name() + " uses one port twice");
        }
        earlier.forEach(other -> checkApart(node, other, section));
    }

    private static void checkApart(NodeConfig node, NodeConfig earlier, Section section) {
        if (node.name().equals(earlier.name())) {
            throw section.error("name", "there is already a node named " + node.name());
        }
        for (Address address : node.addresses()) {
            if (earlier.addresses().contains(address)) {
                throw section.error("address", earlier.name() + " already listens on " + address);
            }
        }
        if (node.address().host().equals(earlier.address().host())
                && (node.dataDir().startsWith(earlier.dataDir())
                        || earlier.dataDir().startsWith(node.dataDir()))) {
            throw section.error("data_dir", "overlaps that of " + earlier.name() + ", on the same host");
        }
    }

    static void checkGroups(ClusterConfig config, Section top) {
        for (String kind : config.kafka().isEmpty() ? List.of("oms", "matching", "bus") : List.of("oms", "matching")) {
            for (int number = 1; number <= Math.max(1, config.groups(kind)); number++) {
                String group = kind + "-" + number;
                int members = config.members(group).size();
                if (members == 0) {
                    throw top.error("node", "group " + group + " has no nodes; groups count from 1 without gaps");
                }
                if (members > MAX_MEMBERS) {
                    throw top.error("node", "group " + group + " has " + members + " nodes, of at most " + MAX_MEMBERS);
                }
            }
        }
    }
}
