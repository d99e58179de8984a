package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP API while one group is down. Odd accounts and instruments are in the first groups. */
class ApiOutageTest {
    /** Sharing a dozen threads with them, a call would wait for most of their timeouts. */
    private static final int STUCK_CALLERS = 100;

    /** Each waits for the lost group, in three turns of a dozen threads. A call behind them would end after the first two turns. */
    @Test
    @Timeout(600)
    void callsForFillsHoldUpNoOtherCallOfTheirGroup(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2").open()) {
            var api = new TestApi(test, cluster);
            assertThat(api.get("transfers", 1).get().statusCode()).isEqualTo(200);
            test.process("oms-2-a").kill();

            List<CompletableFuture<HttpResponse<String>>> fills = IntStream.range(0, 36)
                    .mapToObj(call -> api.get("fills", 3 + 2 * (call % 9)))
                    .toList();
            // Nothing shows that they have arrived.
            Thread.sleep(1_000);

            assertThat(api.get("balances", 1).get().statusCode()).isEqualTo(200);
            assertThat(api.get("transfers", 1).get().statusCode()).isEqualTo(200);
            assertThat(fills).filteredOn(CompletableFuture::isDone).hasSizeLessThanOrEqualTo(24);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "matching-2, book?symbol=I2, 1, book?symbol=I1",
        "oms-2, balances, 1, balances",
        "oms-1, openapi.json, 2, orders"
    })
    @Timeout(600)
    void itAnswersForTheOtherGroups(String lost, String othersCall, int account, String call, @TempDir Path folder)
            throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2 --matching-groups 2")
                        .open()) {
            var api = new TestApi(test, cluster);
            assertThat(api.get(call, account).get().statusCode()).isEqualTo(200);
            test.process(lost + "-a").kill();
            // Longer than the API keeps an answer.
            Thread.sleep(1_100);

            List<CompletableFuture<HttpResponse<String>>> others = IntStream.range(0, STUCK_CALLERS)
                    .mapToObj(other -> api.get(othersCall, account + 1 + 2 * other))
                    .toList();
            // Nothing shows that they have arrived.
            Thread.sleep(1_000);

            assertThat(api.get(call, account).get().statusCode()).isEqualTo(200);
            assertThat(api.get("instruments", account).get().body()).contains("I1", "I2");
            assertThat(others)
                    .filteredOn(other -> other.isDone() && other.join().statusCode() == 503)
                    .hasSizeLessThan(3 * STUCK_CALLERS / 4);
        }
    }
}
