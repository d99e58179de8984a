package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastSymbolTest {
    @Test
    void aBookFromBeforeAChangeOfTickIsNotCalledEmpty(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1");
                Cluster cluster = local.open()) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id cash");
            String book = "book " + local.ok("instruments").get(1).split(",", -1)[1];
            List<String> empty = local.ok(book);
            String before = " --at " + System.currentTimeMillis();
            try (var buyer = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(buyer.buy(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
            }
            List<String> levels = local.ok(book);
            String then = " --at " + System.currentTimeMillis();

            local.ok("change-tick --instrument 1 --tick 5");

            local.run(book + then).failedWith(2, "what is now RETIRED.1");
            assertThat(local.ok("book RETIRED.1" + then)).hasSize(2).isEqualTo(levels);
            String unrelated = "book " + local.ok("instruments").get(2).split(",", -1)[1];
            assertThat(local.ok(unrelated + then)).isEqualTo(empty);
            assertThat(local.ok(book + before)).isEqualTo(empty);
        }
    }
}
