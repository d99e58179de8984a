package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster's life, through the commands alone. */
class LifecycleTest {
    private static final String RESULT_COLUMNS =
            "id,prev_id,sequence,kind,instrument,account,request,maker_account,maker_request,price,quantity,time_ms,trade_id,maker_rate,taker_rate,reason";

    @TempDir
    Path dir;

    @Test
    void aTradeIsReadableUntilTrimmedAndItsFundsOutliveARestart() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("a folder")).up("")) {
            local.ok("register-consumer --stream results-1 auditor");
            tradeOnce(local);

            local.awaitStatus(
                    "both results on the bus",
                    status -> status.stream("results-1").orElseThrow().publishedId() == 2);
            List<String> rows =
                    local.ok("sync --node " + local.leaderOf("matching-1") + " --stream results-1 --from 1 --to 2");
            assertThat(rows)
                    .map(row -> row.replaceFirst(",[0-9]{13},", ",TIME,"))
                    .containsExactly(
                            RESULT_COLUMNS,
                            "1,0,2,fill,1,1,1,2,1,7,3,TIME,'1-1-1,0,0,",
                            "2,1,3,cancelled,1,2,1,,,,2,TIME,,,,requested");
            assertThat(local.ok("tail --stream results-1 --from 1 --count 1")).isEqualTo(rows.subList(0, 2));
            assertUnavailable(local, "--from 1 --to 3", "(not yet written); held: IDs 1 to 2");
            assertThat(local.ok("status"))
                    .anyMatch(row -> row.startsWith("results-1") && row.contains("auditor (at 0, 2 behind)"));

            local.ok("retire-consumer --stream results-1 auditor");
            local.awaitStatus(
                    "the trim",
                    status -> status.stream("results-1").orElseThrow().trimmedId() == 2);
            assertUnavailable(local, "--from 1 --to 2", "(trimmed); held: nothing after ID 2");

            local.ok("down");
            assertThat(statusJson(local).get("nodes").findValuesAsText("role")).containsOnly("down");
            local.up("");
            assertThat(local.ok("balances --account 1"))
                    .containsExactly(
                            "account,asset,available,frozen,symbol,decimals,available_amount,frozen_amount",
                            "1,0,79,0,,0,79,0",
                            "1,1,3,0,,0,3,0");
        }
    }

    @Test
    void statusTellsDeadFromFrozenAndSaysWhyOutputIsStuck() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("")) {
            local.run("node bus-1-a").failedWith(1, "bus-1-a is already running");
            local.process("bus-1-a").kill();
            local.process("bus-1-a").awaitExit();
            local.process("bus-1-b").pause();
            local.awaitStatus(
                    "a reason",
                    status -> status.stream("results-1")
                            .filter(stream -> !stream.stuck().isEmpty())
                            .isPresent());
            local.ok("add-instrument --instrument 77 --symbol LATE");

            JsonNode status = statusJson(local);
            assertThat(named(status.get("nodes"), "bus-1-a").get("role").asText())
                    .isEqualTo("down");
            assertThat(named(status.get("streams"), "results-1")
                            .get("consumers_known")
                            .asText())
                    .isEqualTo("false");
            assertThat(named(status.get("streams"), "reports-1")
                            .get("consumers_known")
                            .asText())
                    .isEqualTo("true");
            JsonNode frozen = named(status.get("nodes"), "bus-1-b");
            assertThat(frozen.get("role").asText()).isEqualTo("unreachable");
            assertThat(frozen.get("pid").asLong())
                    .isEqualTo(local.process("bus-1-b").pid().orElseThrow());
            assertThat(Path.of(frozen.get("data_dir").asText())).isAbsolute().isDirectory();
            assertThat(named(status.get("streams"), "results-1").get("stuck").asText())
                    .isNotEmpty();

            local.ok("start bus-1-a");
            local.awaitStatus(
                    "publishing",
                    now -> now.stream("results-1")
                            .filter(stream -> stream.stuck().isEmpty())
                            .isPresent());
        }
    }

    private static void tradeOnce(TestCluster local) throws IOException {
        local.ok("deposit --account 1 --asset 0 --amount 100 --id cash");
        local.ok("deposit --account 2 --asset 1 --amount 5 --id stock");
        try (Cluster cluster = local.open();
                TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(1));
                TestTrader seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(seller.sell(1, 7, 5)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, 9, 3)).isEqualTo(Outcome.ACCEPTED);
            assertThat(seller.cancelAll(1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private static void assertUnavailable(TestCluster local, String range, String cause) throws IOException {
        Run sync = local.run("sync --node " + local.leaderOf("matching-1") + " --stream results-1 " + range);
        sync.failedWith(3, cause);
        assertThat(sync.out()).isEmpty();
    }

    private static JsonNode statusJson(TestCluster local) throws IOException {
        return new ObjectMapper().readTree(String.join("\n", local.ok("status --json")));
    }

    private static JsonNode named(JsonNode list, String name) {
        return list.valueStream()
                .filter(item -> item.get("name").asText().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
