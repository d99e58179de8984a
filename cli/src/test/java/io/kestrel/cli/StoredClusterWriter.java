package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.Tuning;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes a fixture for {@link StoredClusterTest}. It runs only when named; docs/architecture.md has the command. */
class StoredClusterWriter {
    /** The smallest files, and a trim margin that keeps every result and trade. */
    private static final Tuning TINY = new Tuning(
            400, 2 << 20, 1L << 30, 4 << 10, 64 << 10, Duration.ofDays(1).toMillis(), 64L << 20, 1L << 20);

    @Test
    void write(@TempDir Path dir) throws IOException {
        String name = Objects.requireNonNull(System.getProperty("fixture"), "name the fixture with -Dfixture=NAME");
        Layout layout =
                new Layout().instruments(1).accounts(2).replicas(1).gateways(1).tuning(TINY);
        try (var test = new TestCluster(dir);
                Cluster cluster = Cluster.create(dir, layout.port(test.port()))) {
            cluster.up();
            trade(test, cluster);
        }
        pack(dir, StoredClusterTest.FIXTURES.resolve(name + ".zip"));
    }

    private static void trade(TestCluster test, Cluster cluster) throws IOException {
        test.ok("deposit --account 1 --asset 1 --amount 1000 --id goods");
        test.ok("deposit --account 2 --asset 0 --amount 100000 --id cash");
        try (var seller = new TestTrader(cluster, cluster.tradeKey(1));
                var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(seller.sell(1, 10, 700)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, 8, 5)).isEqualTo(Outcome.ACCEPTED);
            // Enough to fill a segment of each stream.
            for (int i = 0; i < 600; i++) {
                assertThat(buyer.buy(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
            }
            StoredClusterTest.awaitPosted(test, 600);
            cluster.config().replicatedGroups().forEach(group -> test.ok("snapshot " + group + "-a"));

            assertThat(seller.sell(1, 12, 20)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, 10, 30)).isEqualTo(Outcome.ACCEPTED);
            StoredClusterTest.awaitPosted(test, 601);
        }
    }

    /** Takes the cluster's file and its data, but not its secrets. Log files are mostly zeros, hence the archive. */
    private static void pack(Path dir, Path archive) throws IOException {
        try (var zip = new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW));
                Stream<Path> data = Files.walk(dir.resolve("data"))) {
            for (Path file : Stream.concat(Stream.of(Cluster.fileIn(dir)), data.filter(Files::isRegularFile))
                    .sorted()
                    .toList()) {
                zip.putNextEntry(new ZipEntry(dir.relativize(file).toString()));
                Files.copy(file, zip);
            }
        }
    }
}
