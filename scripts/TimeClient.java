import io.kestrel.client.Chain;
import io.kestrel.client.OmsClient;
import io.kestrel.client.StreamConsumer;
import io.kestrel.client.StreamReader;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** The part of time-commands that times the client library. It also gives every account a balance. */
final class TimeClient {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int REPEATS = 101;
    private static final String RESULTS = "results-1";

    public static void main(String[] args) throws Exception {
        try (Cluster cluster = Cluster.open(Cluster.fileIn(Path.of(args[0])))) {
            OmsClient oms = cluster.venue().groups().get(0);
            BusCall describe = new BusCall.Describe(RESULTS);
            time("OmsClient.venue", REPEATS, oms::venue);
            time("OmsClient.change", REPEATS, () -> oms.change(new OmsChange.SetTrading(1, TradingState.OPEN)));
            time("OmsClient.query, an order", REPEATS, () -> oms.query(new OmsCall.GetOrder(1, 1), OmsReply.class));
            time("NodeClient.status", REPEATS, () -> cluster.node("oms-1-a").status(PATIENCE));
            time("Cluster.status", REPEATS, cluster::status);
            time("Bus.call", REPEATS, () -> cluster.bus().call(describe, PATIENCE));
            time("Venue.instruments", 5, () -> cluster.venue().instruments());
            var instrument = cluster.venue().instruments().get(0).instrument();
            time("Connections.book", 5, () -> cluster.connections().book(cluster.config().members("matching-1"), instrument));
            time("OmsClient.change, a deposit for every account", 1, () -> fund(oms, cluster.config().accounts()));
            time("OmsClient.balances, all", 1, () -> countBalances(oms));
            long lastId = cluster.bus().call(describe, PATIENCE).tail().id();
            time("Bus.read, all results", 1, () -> readBlocks(cluster, lastId));
            time("StreamConsumer.poll, all results", 1, () -> readMessages(cluster, lastId));
            time("ledger, all trades from its start", 1, () -> postAgain(cluster));
        }
    }

    private static void time(String name, int repeats, Callable<?> call) throws Exception {
        long[] tookNs = new long[repeats];
        for (int i = 0; i < repeats; i++) {
            long startNs = System.nanoTime();
            call.call();
            tookNs[i] = System.nanoTime() - startNs;
        }
        Arrays.sort(tookNs);
        System.out.printf(Locale.ROOT, "%s|%.4f%n", name, tookNs[repeats / 2] / 1e9);
    }

    private static int fund(OmsClient oms, int accounts) {
        String run = Long.toString(System.nanoTime());
        for (int first = 1; first <= accounts; first += OmsChange.MAX_ITEMS) {
            List<OmsChange.Movement> deposits = IntStream.range(first, Math.min(accounts + 1, first + OmsChange.MAX_ITEMS))
                    .mapToObj(account -> new OmsChange.Movement(account, 0, 1))
                    .toList();
            oms.change(new OmsChange.Transfer(run + "-" + first, deposits));
        }
        return accounts;
    }

    private static long countBalances(OmsClient oms) {
        long[] count = {0};
        oms.balances(OmsCall.GetBalances.all(), balance -> count[0]++);
        return count[0];
    }

    private static long readBlocks(Cluster cluster, long lastId) {
        long id = 0;
        try (StreamReader reader = cluster.bus().read(RESULTS, Chain.after(0))) {
            while (id < lastId) {
                id = reader.poll(PATIENCE).last().id();
            }
        }
        return id;
    }

    private static long readMessages(Cluster cluster, long lastId) {
        long count = 0;
        try (StreamConsumer consumer = StreamConsumer.open(cluster.bus(), RESULTS, "keeper")) {
            while (count < lastId) {
                count += consumer.poll(PATIENCE).size();
            }
        }
        return count;
    }

    /** The time includes the ledger's stop and start. */
    private static boolean postAgain(Cluster cluster) throws IOException {
        long lastId = cluster.bus().call(new BusCall.Describe("trades-1"), PATIENCE).tail().id();
        var ledger = cluster.process("ledger-1");
        ledger.kill();
        ledger.awaitExit();
        org.agrona.IoUtil.delete(ledger.node().dataDir().toFile(), false);
        ledger.start();
        return Await.until(PATIENCE, () -> cluster.node("ledger-1")
                .statusAsync(PATIENCE)
                .handle((status, starting) -> status != null && status.inputs().get(0).tail().id() >= lastId)
                .join());
    }
}
