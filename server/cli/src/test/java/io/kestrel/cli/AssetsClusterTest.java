package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.StreamConsumer;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real assets and the changes stream, as docs/concepts/assets.md shows them. */
class AssetsClusterTest {
    private static final String HEADER = "at_us,account,request,action,instrument,side,tif,price,quantity,target\n";

    @Test
    @Timeout(300)
    void tradesAcrossPairsAndGroupsAtExactPrices(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster")).up("--oms-groups 2");
                Cluster cluster = test.open();
                var consumer = StreamConsumer.open(cluster.bus(), "changes-1", "audit")) {
            test.ok("add-asset --asset 100 --symbol USD --decimals 6");
            test.ok("add-asset --asset 101 --symbol BTC --decimals 8");
            assertThat(test.ok("add-asset --asset 102 --symbol ETH --decimals 9")
                            .get(1))
                    .contains("at most 4611686018.427387903 ETH");
            test.ok("add-instrument --instrument 12 --symbol ETH-USD --base 102 --quote 100 --tick 0.01 --lot 0.0001");
            test.ok(
                    "add-instrument --instrument 13 --symbol ETH-BTC --base 102 --quote 101 --tick 0.00001 --lot 0.001");
            test.run("add-instrument --instrument 11 --symbol BTC-USD --base 101 --quote 100 --tick 0.01 --lot 0.00001")
                    .failedWith(1, "its tick x lot, 0.0000001, is not a whole number of units of asset 100 USD");
            test.ok("deposit --account 1 --asset 100 --amount 5000000000 --id dollars");
            test.ok("deposit --account 2 --asset 101 --amount 100000000 --id bitcoin");
            test.ok("deposit --account 2 --asset 102 --amount 1000000000 --id ether");

            trade(test, "0,2,1,new,12,sell,gtc,300000,10000,\n1,1,1,new,12,buy,gtc,300000,10000,\n");
            trade(test, "0,1,1,new,13,sell,gtc,5000,1000,\n1,2,1,new,13,buy,gtc,5000,400,\n");

            assertThat(test.ok("verify")).endsWith("ok");
            assertThat(test.ok("balances"))
                    .containsExactly(
                            "account,asset,available,frozen,symbol,decimals,available_amount,frozen_amount",
                            "1,100,2000000000,0,USD,6,2000.000000,0.000000",
                            "1,101,2000000,0,BTC,8,0.02000000,0.00000000",
                            "1,102,0,600000000,ETH,9,0.000000000,0.600000000",
                            "2,100,3000000000,0,USD,6,3000.000000,0.000000",
                            "2,101,98000000,0,BTC,8,0.98000000,0.00000000",
                            "2,102,400000000,0,ETH,9,0.400000000,0.000000000");
            assertThat(test.ok("assets")).contains("0,,0,1", "101,BTC,8,0.00000001");

            long lastId = cluster.status().stream("changes-1").orElseThrow().lastId();
            List<Message> seen = new ArrayList<>();
            while (seen.isEmpty() || seen.get(seen.size() - 1).id() < lastId) {
                seen.addAll(consumer.poll(TestCluster.PATIENCE));
            }
            assertThat(seen.get(seen.size() - 1).change().event())
                    .isEqualTo(new Change.Transferred("dollars", 0, 1, 1, 100, 5_000_000_000L));
            assertThat(test.ok("sync --node bus-1-a --stream changes-1 --from " + lastId + " --to " + lastId))
                    .last()
                    .asString()
                    .endsWith(",transferred,1,100,5000000000,dollars");
        }
    }

    private static void trade(TestCluster test, String rows) throws IOException {
        test.ok("load --quote 0 --base 0 --in-order --tape "
                + Files.writeString(test.dir().resolve("tape.csv"), HEADER + rows));
    }
}
