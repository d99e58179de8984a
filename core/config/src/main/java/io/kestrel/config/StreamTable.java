package io.kestrel.config;

import io.kestrel.protocol.Streams;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The {@code [[stream]]} tables of a cluster's file. */
final class StreamTable {
    private StreamTable() {}

    static Placement read(List<Section> sections, List<NodeConfig> nodes) {
        Map<String, String> buses = new TreeMap<>();
        Map<String, String> ledgers = new TreeMap<>();
        Set<String> names = new HashSet<>();
        for (Section section : sections) {
            String name = section.allowing("name", "bus", "ledger").text("name");
            if (!Streams.isValidName(name) || !names.add(name)) {
                throw section.error("name", "must be a stream's name that no other table has");
            }
            if (name.matches("changes-[0-9]+")) {
                throw section.error("name", name + " has no table, because it goes where its group's trades do");
            }
            if (name.matches("(results|trades)-.*")
                    && nodes.stream()
                            .noneMatch(node -> Placement.streamOf(node.group()).equals(Optional.of(name)))) {
                throw section.error("name", "no group publishes " + name);
            }
            if (section.has("bus")) {
                String bus = section.text("bus");
                if (!bus.startsWith("bus-")
                        || nodes.stream().noneMatch(node -> node.group().equals(bus))) {
                    throw section.error("bus", "there is no bus group named " + bus);
                }
                buses.put(name, bus);
            }
            if (section.has("ledger")) {
                String ledger = section.text("ledger");
                if (!name.startsWith("trades-")
                        || nodes.stream()
                                .noneMatch(node -> node.name().equals(ledger)
                                        && node.group().equals(NodeConfig.LEDGER))) {
                    throw section.error("ledger", "must be a ledger's name, on a trades stream");
                }
                ledgers.put(name, ledger);
            }
        }
        return new Placement(buses, ledgers);
    }

    static String write(Placement placement) {
        Map<String, String> bodies = new TreeMap<>();
        placement.buses().forEach((stream, bus) -> bodies.put(stream, ClusterFile.line("bus", bus)));
        placement
                .ledgers()
                .forEach((stream, ledger) -> bodies.merge(stream, ClusterFile.line("ledger", ledger), String::concat));
        return bodies.entrySet().stream()
                .map(table -> "\n[[stream]]\n" + ClusterFile.line("name", table.getKey()) + table.getValue())
                .collect(Collectors.joining());
    }
}
