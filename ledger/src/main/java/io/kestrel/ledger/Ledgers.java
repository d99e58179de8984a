package io.kestrel.ledger;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which ledgers keep which streams, and how many copies make a message safe. */
public final class Ledgers {
    /** The one cursor that all ledgers of 0.1.0 shared. */
    static final String SHARED_CURSOR = NodeConfig.LEDGER;

    private static final String NUMBERED = "ledger-[0-9]+";
    private static final String NAMED = "ledger-node-";

    private Ledgers() {}

    public static List<NodeConfig> all(ClusterConfig config) {
        return config.nodes().stream()
                .filter(node -> node.group().equals(NodeConfig.LEDGER))
                .toList();
    }

    /** Whether a stream is part of the record. */
    public static boolean isRecorded(String stream) {
        return stream.startsWith("trades-") || stream.startsWith("changes-");
    }

    /** The streams of the record. */
    public static List<String> streams(ClusterConfig config) {
        return config.publishedStreams().stream().filter(Ledgers::isRecorded).toList();
    }

    /** Every ledger, or for a group that is placed on one, that and the next in the file, one for each replica. */
    public static List<NodeConfig> posting(ClusterConfig config, String stream) {
        List<NodeConfig> ledgers = new ArrayList<>(all(config));
        String first = config.placement().ledgers().get(Streams.trades(Streams.source(stream)));
        if (first == null) {
            return ledgers;
        }
        Collections.rotate(ledgers, -ledgers.indexOf(config.node(first)));
        return ledgers.subList(0, Math.min(ledgers.size(), replicas(config, stream)));
    }

    /** A ledger's name as a consumer. The bus keeps these names from read keys. */
    public static String cursorOf(String ledger) {
        return ledger.matches(NUMBERED) ? ledger : NAMED + ledger;
    }

    public static boolean isCursor(String consumer) {
        return consumer.equals(SHARED_CURSOR) || consumer.matches(NUMBERED) || consumer.startsWith(NAMED);
    }

    /** How many ledgers a cluster should add to have a database for each replica if it has only one, and enough for a majority. */
    public static int lacking(ClusterConfig config) {
        long databases = all(config).stream().map(Ledgers::storageOf).distinct().count();
        int count = databases == 1 ? config.members("oms-1").size() - 1 : 0;
        while (databases > 0 && databases + count <= (all(config).size() + count) / 2) {
            count++;
        }
        return count;
    }

    /** The trim counts the databases of one PostgreSQL server as one. */
    private static String storageOf(NodeConfig ledger) {
        if (!ledger.jdbcUrl().startsWith(PostgresDatabase.PREFIX)) {
            return ledger.name();
        }
        String server = ledger.jdbcUrl().split("\\?", -1)[0].replaceFirst("/[^/]*$", "");
        return server.matches(".*//(localhost|127\\..*|\\[::1])(:[0-9]+)?")
                ? ledger.address().host() + " " + server
                : server;
    }

    /** A majority of the stream's ledgers, and two at least, unless its own group has only one copy of its log. */
    static int copiesNeeded(ClusterConfig config, String stream) {
        return Math.max(
                replicas(config, stream) == 1 ? 1 : 2, posting(config, stream).size() / 2 + 1);
    }

    private static int replicas(ClusterConfig config, String stream) {
        return config.members("oms-" + Streams.source(stream)).size();
    }
}
