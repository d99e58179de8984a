package io.kestrel.ledger.database;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.LedgerQuorum;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Which ledgers keep which streams, and how many copies make a message safe. */
public final class Ledgers {
    /** The one cursor that all ledgers of 0.1.0 shared. */
    public static final String SHARED_CURSOR = BusCall.LEDGERS_SHARED_CURSOR;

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
        return posting(config, stream, all(config));
    }

    /** Picks from a list that has something for each ledger in the file, and then for any that are to be added. */
    private static <T> List<T> posting(ClusterConfig config, String stream, List<T> forEachLedger) {
        List<T> ledgers = new ArrayList<>(forEachLedger);
        String first = config.placement().ledgers().get(Streams.trades(Streams.source(stream)));
        if (first == null) {
            return ledgers;
        }
        Collections.rotate(ledgers, -all(config).indexOf(config.node(first)));
        return ledgers.subList(0, LedgerQuorum.of(config, stream).posting(ledgers.size()));
    }

    private static boolean isPlaced(ClusterConfig config, String stream) {
        return LedgerQuorum.of(config, stream).placed();
    }

    /** The longest for which any of a group's ledgers keeps its requests. */
    public static int requestRetentionDays(ClusterConfig config, int omsGroup) {
        return posting(config, Streams.trades(omsGroup)).stream()
                .mapToInt(NodeConfig::requestRetentionDays)
                .max()
                .orElseThrow();
    }

    /** A ledger's name as a consumer. The bus keeps these names from read keys. */
    public static String cursorOf(String ledger) {
        return BusCall.cursorOfLedger(ledger);
    }

    public static boolean isCursor(String consumer) {
        return BusCall.isOfLedger(consumer);
    }

    /** Whether, by its file, some stream has too few databases to trim even while all ledgers run. */
    public static boolean cannotTrim(ClusterConfig config) {
        return !all(config).isEmpty()
                && streams(config).stream().anyMatch(stream -> surplus(config, stream, Map.of(), 0) < 0);
    }

    /**
     * How many ledgers a cluster should add to have a database for each replica if it has only one, and enough for a majority.
     * Where a replica may be lost, so may a database. See {@link #misplaced} for what no number of them mends.
     *
     * @param said what running ledgers, by name, call their storage. Only that shows two spellings to be one server
     */
    public static int lacking(ClusterConfig config, Map<String, String> said) {
        long databases = storages(config, said).stream().distinct().count();
        if (databases == 0) {
            return 0;
        }
        int count = databases == 1 ? config.members("oms-1").size() - 1 : 0;
        while (gainsFromMore(config, said, count)) {
            count++;
        }
        return count;
    }

    /** Says which groups are placed on too few databases, whatever ledgers are added at the end of the file. Empty if none is. */
    public static String misplaced(ClusterConfig config, Map<String, String> said) {
        return streams(config).stream()
                .filter(config.placement().ledgers()::containsKey)
                .filter(stream -> reachableSurplus(config, stream, said) < spare(config, stream))
                .map(stream -> stream + " is placed on "
                        + posting(config, stream).stream().map(NodeConfig::name).collect(Collectors.joining(", "))
                        + ", which have too few separate databases to trim"
                        + (reachableSurplus(config, stream, said) < 0 ? "" : " while one is down")
                        + ". New ledgers would not mend that: give these a database server each, or change 'ledger' in its"
                        + " [[stream]] table")
                .collect(Collectors.joining("; "));
    }

    private static boolean gainsFromMore(ClusterConfig config, Map<String, String> said, int added) {
        return streams(config).stream()
                .anyMatch(stream -> surplus(config, stream, said, added) < reachableSurplus(config, stream, said));
    }

    /** The surplus that a stream should have, or less if its placement keeps new ledgers from giving it that. */
    private static long reachableSurplus(ClusterConfig config, String stream, Map<String, String> said) {
        return isPlaced(config, stream)
                ? Math.min(spare(config, stream), surplus(config, stream, said, replicas(config, stream)))
                : spare(config, stream);
    }

    /** A placed group of two replicas has two ledgers, and needs both. */
    private static int spare(ClusterConfig config, String stream) {
        return replicas(config, stream) > (isPlaced(config, stream) ? 2 : 1) ? 1 : 0;
    }

    /** How many more databases than its trim needs would post a stream, with so many new ledgers. */
    private static long surplus(ClusterConfig config, String stream, Map<String, String> said, int added) {
        List<String> storages = new ArrayList<>(storages(config, said));
        IntStream.range(0, added).forEach(number -> storages.add("new " + number));
        List<String> posting = posting(config, stream, storages);
        return posting.stream().distinct().count()
                - LedgerQuorum.of(config, stream).copiesNeeded(storages.size());
    }

    /** One for each ledger, in the file's order. */
    private static List<String> storages(ClusterConfig config, Map<String, String> said) {
        Map<String, String> bySpelling = new HashMap<>();
        for (NodeConfig ledger : all(config)) {
            String spelling = storageOf(ledger);
            bySpelling.put(spelling, said.getOrDefault(ledger.name(), bySpelling.getOrDefault(spelling, spelling)));
        }
        return all(config).stream()
                .map(ledger -> requireNonNull(bySpelling.get(storageOf(ledger))))
                .toList();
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

    public static int copiesNeeded(ClusterConfig config, String stream) {
        return LedgerQuorum.copiesNeeded(config, stream);
    }

    private static int replicas(ClusterConfig config, String stream) {
        return LedgerQuorum.of(config, stream).replicas();
    }
}
