package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only ledger loses a trade that the bus has trimmed, and a backup brings it back. */
@Timeout(300)
class LostTradesInCandlesTest {
    private static final List<String> CALLS =
            List.of("trades?symbol=I1", "candles?symbol=I1&interval=1d&limit=2", "tickers?symbol=I1");

    private final HttpClient http = HttpClient.newHttpClient();
    private String url = "";

    @Test
    void callsThatReachTheGapFailUntilItIsFilled(@TempDir Path dir) throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 1 --amount 100 --id a");
            local.ok("deposit --account 2 --asset 0 --amount 1000000 --id b");
            trade(local, 777);
            local.ok("backup --to " + dir.resolve("backup"));
            local.awaitStatus(
                    "a trim",
                    status -> status.stream("trades-1")
                            .filter(stream -> stream.trimmedId() == 1)
                            .isPresent());
            local.ok("stop ledger-1");
            new Disks(local, dir).erase("ledger-1");
            local.ok("start ledger-1");
            trade(local, 100);
            local.ok("deposit --account 1 --asset 1 --amount 1 --id c");
            String added = local.ok("add-api --port " + (local.port() + 70)).get(0);
            url = added.substring(added.indexOf("http://"));

            for (String call : CALLS) {
                assertThat(awaitOtherThan(List.of(503), call).body()).contains("no ledger has IDs 1 to ");
            }

            local.ok("stop ledger-1");
            local.ok("restore --record-only --from " + dir.resolve("backup"));
            local.ok("start ledger-1");

            for (String call : CALLS) {
                assertThat(awaitOtherThan(List.of(409, 503), call).body()).contains("\"777\"", "\"100\"");
            }
        }
    }

    private static void trade(TestCluster local, long ticks) throws Exception {
        try (Cluster cluster = local.open();
                var seller = new TestTrader(cluster, cluster.tradeKey(1));
                var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(seller.sell(1, ticks, 1)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, ticks, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private HttpResponse<String> awaitOtherThan(List<Integer> statuses, String call) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url + call)).build();
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        while (statuses.contains(response.statusCode())) {
            Thread.sleep(100);
            response = http.send(request, HttpResponse.BodyHandlers.ofString());
        }
        return response;
    }
}
