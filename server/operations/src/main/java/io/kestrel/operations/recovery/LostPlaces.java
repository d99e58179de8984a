package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The nodes whose data the operator has given up by name. Silence never counts as holding nothing: a recovery reads every other
 * place that can hold a confirmed fact, or refuses and names it.
 */
public record LostPlaces(Set<String> nodes) {
    public static final LostPlaces NONE = new LostPlaces(Set.of());

    /** Throws an {@link IllegalArgumentException} if one is not a replica or a ledger of the cluster */
    public static LostPlaces named(Collection<String> names, ClusterConfig config) {
        for (String name : names) {
            NodeConfig node = config.node(name);
            if (!node.isReplica() && !node.group().equals(NodeConfig.LEDGER)) {
                throw new IllegalArgumentException("--lost takes replicas and ledgers, and " + name + " is neither");
            }
        }
        return new LostPlaces(Set.copyOf(names));
    }

    /**
     * Throws unless every node that could not be read is named.
     *
     * @param unread why, by node
     * @param remedy how the operator has them read
     */
    void requireAmong(Map<String, String> unread, String remedy) {
        Map<String, String> silent = new TreeMap<>(unread);
        silent.keySet().removeAll(nodes);
        if (!silent.isEmpty()) {
            throw new KestrelException("these may hold what nothing else does, and could not be read:"
                    + silent.entrySet().stream()
                            .map(place -> "\n  " + place.getKey() + ": " + place.getValue())
                            .collect(Collectors.joining())
                    + "\nNothing was changed. " + remedy + " If their data is gone for good, add --lost "
                    + String.join(",", new TreeSet<>(unread.keySet())) + ".");
        }
    }
}
