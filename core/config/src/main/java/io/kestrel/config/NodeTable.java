package io.kestrel.config;

import io.kestrel.platform.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One {@code [[node]]} table. */
final class NodeTable {
    private static final Pattern GROUP =
            Pattern.compile("(oms|matching|bus)-[1-9][0-9]{0,2}|gateway|ledger|feed|api|keeper");
    private static final Pattern ADDRESS = Pattern.compile("(?:([\\w.-]+)|\\[([0-9a-fA-F:.]+)]):([0-9]{1,5})");

    private NodeTable() {}

    static NodeConfig read(Section section) {
        section.allowing(
                "name",
                "group",
                "address",
                "listen",
                "public_names",
                "witness_dir",
                "data_dir",
                "heap_mib",
                "zone",
                "site",
                "jdbc_url",
                "archive_dir",
                "archive_after_days",
                "request_retention_days",
                "api_port",
                "api_calls_per_second",
                "fix_port",
                "websocket_port",
                "http_port");
        String name = section.name("name");
        String group = section.text("group");
        if (!GROUP.matcher(group).matches()) {
            throw section.error("group", "must be oms-N, matching-N, bus-N, gateway, ledger, feed, api or keeper");
        }
        if (section.has("jdbc_url") && !group.equals(NodeConfig.LEDGER)) {
            throw section.error("jdbc_url", "only a ledger has a database");
        }
        if (section.has("request_retention_days") && !group.equals(NodeConfig.LEDGER)) {
            throw section.error("request_retention_days", "only a ledger keeps requests");
        }
        Address address = parseAddress(section.text("address"))
                .orElseThrow(() -> section.error("address", "must be HOST:PORT, with a port from 1 to 65535"));
        return new NodeConfig(
                name,
                group,
                address,
                section.path("data_dir", "data/" + name),
                (int) section.number("heap_mib", 64, 1 << 20, NodeConfig.DEFAULT_HEAP_MIB),
                section.text("jdbc_url", ""),
                readPorts(section, group),
                readArchive(section, group),
                readApi(section, group),
                (int) section.number("request_retention_days", 1, 36_500, NodeConfig.DEFAULT_REQUEST_RETENTION_DAYS),
                Hosting.read(section));
    }

    private static Optional<NodeConfig.Api> readApi(Section section, String group) {
        if (!group.equals(NodeConfig.API)) {
            for (String key : List.of("api_port", "api_calls_per_second")) {
                if (section.has(key)) {
                    throw section.error(key, "only a node of the group api has this");
                }
            }
            return Optional.empty();
        }
        if (!section.has("api_port")) {
            throw section.error("group", "an API needs an api_port");
        }
        long calls = section.number("api_calls_per_second", 1, 1_000_000, NodeConfig.Api.DEFAULT_CALLS_A_SECOND);
        return Optional.of(new NodeConfig.Api((int) section.number("api_port", 1, 65_535, 0), (int) calls));
    }

    private static Optional<NodeConfig.Archive> readArchive(Section section, String group) {
        if (!section.has("archive_dir")) {
            if (section.has("archive_after_days")) {
                throw section.error("archive_after_days", "needs an archive_dir");
            }
            return Optional.empty();
        }
        if (!group.equals(NodeConfig.LEDGER)) {
            throw section.error("archive_dir", "only a ledger has an archive");
        }
        long days = section.number("archive_after_days", 0, 36_500, NodeConfig.Archive.DEFAULT_DAYS);
        return Optional.of(new NodeConfig.Archive(section.path("archive_dir", ""), (int) days));
    }

    private static NodeConfig.Ports readPorts(Section section, String group) {
        boolean gateway = group.equals(NodeConfig.GATEWAY);
        boolean feed = group.equals(NodeConfig.FEED);
        if (section.has("fix_port") && !gateway) {
            throw section.error("fix_port", "only a gateway has this port");
        }
        if (section.has("websocket_port") && !gateway && !feed) {
            throw section.error("websocket_port", "only a gateway or a feed has this port");
        }
        int webSocket = (int) section.number("websocket_port", 0, 65_535, 0);
        if (feed && webSocket == 0) {
            throw section.error("group", "a feed needs a websocket_port");
        }
        return new NodeConfig.Ports((int) section.number("fix_port", 0, 65_535, 0), webSocket, (int)
                section.number("http_port", 0, 65_535, 0));
    }

    private static String portLine(String key, int port) {
        return port == 0 ? "" : key + " = " + port + "\n";
    }

    static Optional<Address> parseAddress(String text) {
        Matcher parts = ADDRESS.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        return port < 1 || port > 65_535
                ? Optional.empty()
                : Optional.of(new Address(parts.group(parts.group(1) == null ? 2 : 1), port));
    }

    /** A folder under {@code home} is written relative to it, so that a local cluster can be moved whole. */
    static String write(NodeConfig node, Path home) {
        return "[[node]]\n"
                + ClusterFile.line("name", node.name())
                + ClusterFile.line("group", node.group())
                + ClusterFile.line("address", node.address().toString())
                + node.hosting().lines() + pathLine("data_dir", node.dataDir(), home)
                + "heap_mib = " + node.heapMib() + "\n"
                + portLine("http_port", node.ports().http())
                + node.api()
                        .map(api -> portLine("api_port", api.port()) + "api_calls_per_second = " + api.callsASecond()
                                + "\n")
                        .orElse("")
                + portLine("fix_port", node.ports().fix())
                + portLine("websocket_port", node.ports().webSocket())
                + (node.jdbcUrl().isEmpty() ? "" : ClusterFile.line("jdbc_url", node.jdbcUrl()))
                + (node.requestRetentionDays() == NodeConfig.DEFAULT_REQUEST_RETENTION_DAYS
                        ? ""
                        : "request_retention_days = " + node.requestRetentionDays() + "\n")
                + node.archive()
                        .map(archive -> pathLine("archive_dir", archive.dir(), home) + "archive_after_days = "
                                + archive.afterDays() + "\n")
                        .orElse("");
    }

    private static String pathLine(String key, Path path, Path home) {
        String text = (path.startsWith(home) ? home.relativize(path) : path).toString();
        return ClusterFile.line(key, text.matches("(?s)~.*|[^/]*:.*") ? "./" + text : text);
    }
}
