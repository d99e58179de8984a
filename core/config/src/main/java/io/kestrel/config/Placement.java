package io.kestrel.config;

import io.kestrel.protocol.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Where the published streams go. Nothing here is derived from the number of groups, so adding one moves no stream.
 *
 * @param buses by stream, the bus group that carries it; any other is on {@code bus-1}
 * @param ledgers by trades stream, the one ledger that posts it; any other is posted by every ledger
 */
public record Placement(Map<String, String> buses, Map<String, String> ledgers) {
    static final String FIRST_BUS = "bus-1";

    /** For a new cluster: the groups of each kind take turns on the bus groups. */
    public static Placement dealt(List<NodeConfig> nodes) {
        List<String> groups = nodes.stream()
                .filter(NodeConfig::isReplica)
                .map(NodeConfig::group)
                .distinct()
                .toList();
        long busGroups =
                groups.stream().filter(group -> group.startsWith("bus-")).count();
        Map<String, String> buses = new TreeMap<>();
        for (String group : busGroups > 1 ? groups : List.<String>of()) {
            streamOf(group)
                    .ifPresent(stream -> buses.put(stream, "bus-" + ((Streams.source(group) - 1) % busGroups + 1)));
        }
        return new Placement(buses, Map.of());
    }

    /** The stream that a group publishes, if it is of a kind that does. */
    public static Optional<String> streamOf(String group) {
        return switch (Streams.kind(group)) {
            case "matching" -> Optional.of(Streams.results(Streams.source(group)));
            case "oms" -> Optional.of(Streams.trades(Streams.source(group)));
            default -> Optional.empty();
        };
    }

    /** A group's changes go where its trades do. */
    public String busOf(String stream) {
        return buses.getOrDefault(stream.replaceFirst("^changes-(?=[0-9]+$)", "trades-"), FIRST_BUS);
    }
}
