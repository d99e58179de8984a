package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitAgreement;
import static io.kestrel.cli.Upgrades.awaitNewestRules;
import static io.kestrel.cli.Upgrades.awaitPublished;
import static io.kestrel.cli.Upgrades.verify;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.StreamConsumer;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of the previous release on Kafka moves to this one a node at a time, under a checked load. */
class PreviousReleaseOnKafkaTest {
    /** The releases fence differently, and each must read what the other leaves in the topics and the consumers' tables. */
    @Test
    void onKafkaEachReleaseFencesTheOtherAndReadsWhatItWrote(@TempDir Path dir, @TempDir Path brokers)
            throws IOException {
        PreviousRelease old = new PreviousRelease("0.7.0");
        try (LocalKafka kafka = LocalKafka.on(brokers, 3);
                TestCluster local = new TestCluster(dir)) {
            kafka.startAll(false, "");
            Upgrades.create(old, local, " --kafka " + kafka.bootstrap());
            old.ok(local, "register-consumer --stream results-1 keyless");
            try (OpenEndedLoad load = new OpenEndedLoad(local, 2_000);
                    Cluster cluster = local.open();
                    var bus = new KafkaBus(cluster.kafka(), List.of("results-1"));
                    var keyless = StreamConsumer.open(bus, "results-1", "keyless")) {
                // Each awaitPublished waits for its commits too.
                AtomicBoolean over = new AtomicBoolean();
                var reading =
                        CompletableFuture.runAsync(() -> commitAll(keyless, over), job -> new Thread(job).start());
                for (String node : List.of("gateway-1", "ledger-1", "oms-1-a", "matching-1-a")) {
                    local.ok("restart " + node);
                }
                // Each pairing of the results' publisher and their reader, which also publishes trades and changes.
                for (String leader :
                        List.of("oms-1-b", "matching-1-b", "matching-1-a", "oms-1-a", "matching-1-b", "oms-1-b")) {
                    local.ok("handover " + leader.substring(0, leader.length() - 2) + " --to " + leader);
                    local.ok("deposit --account 20 --asset 0 --amount 100 --id " + UUID.randomUUID());
                    awaitPublished(local, load);
                    assertThat(old.runsIn(local.process(leader).pid().orElseThrow()))
                            .isEqualTo(leader.endsWith("-b"));
                }
                local.ok("restart gateway-2 ledger-2 ledger-3 feed-1");
                // Order management's rules wait for matching.
                for (String group : List.of("matching-1", "oms-1")) {
                    local.ok("restart " + group + "-b");
                    local.ok("restart " + group + "-c");
                    awaitNewestRules(local, group);
                    awaitPublished(local, load);
                }
                assertThat(awaitAgreement(local, load).nodes()).noneMatch(node -> old.runsIn(node.pid()));
                over.set(true);
                assertThat(reading).succeedsWithin(TestCluster.PATIENCE);
                load.finishAndCheck();
            }
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,600,0");
            verify(local);
        }
    }

    private static void commitAll(StreamConsumer consumer, AtomicBoolean over) {
        long lastId = 0;
        while (!over.get()) {
            List<Message> messages = consumer.poll(Duration.ofMillis(200));
            for (Message message : messages) {
                assertThat(message.id()).isEqualTo(++lastId);
            }
            if (!messages.isEmpty()) {
                consumer.commit(lastId);
            }
        }
    }
}
