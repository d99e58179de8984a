package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.kafka.StockConsumer;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedOnKafkaTest {
    private static final String RESULTS = "results-1";
    private static final String ALARM = "kestrel_alarm\\{[^}]*consumers_unconfirmed";

    @Test
    void aForcedSenderGoesOnInANewTopicAndRaisesAnAlarmUntilItsConsumersAreConfirmed(@TempDir Path dir)
            throws IOException {
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            kafka.startAll(false, "auto.create.topics.enable=false\n");
            test.up("--kafka " + kafka.bootstrap());
            String load = Tapes.load(dir, 200, 1);
            test.ok(load);
            test.ok("verify");
            try (Cluster cluster = test.open()) {
                KafkaBus bus = (KafkaBus) cluster.bus();
                String old = bus.topicOf(RESULTS, TestCluster.PATIENCE);
                List<String> members = List.of("matching-1-a", "matching-1-b", "matching-1-c");
                members.forEach(member -> test.ok("stop " + member));
                new Disks(test, dir).erase("matching-1-b");
                new Disks(test, dir).erase("matching-1-c");
                members.forEach(member -> test.ok("start " + member));
                test.awaitStatus(
                        "answers",
                        status -> members.stream()
                                .allMatch(member -> status.node(member).replica() != null));

                assertThat(test.ok("force-admission --accept-data-loss matching-1-a"))
                        .anyMatch(line -> line.contains("run confirm-consumers"));
                test.ok(load);

                test.ok("verify");
                assertThat(bus.topicOf(RESULTS, TestCluster.PATIENCE))
                        .startsWith(old + ".from-")
                        .contains(".life-1-");
                assertThat(StockConsumer.readAll(kafka.bootstrap(), old).id())
                        .isEqualTo(
                                cluster.status().stream(RESULTS).orElseThrow().lastId());
                assertThat(Await.until(TestCluster.PATIENCE, () -> MonitoringTest.sum(cluster, ALARM) == 1))
                        .isTrue();
                test.ok("confirm-consumers");
                assertThat(Await.until(TestCluster.PATIENCE, () -> MonitoringTest.sum(cluster, ALARM) == 0))
                        .isTrue();
            }
        }
    }
}
