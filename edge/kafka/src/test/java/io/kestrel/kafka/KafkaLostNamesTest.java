package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.topic.CompactedTable;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Registry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka is put back from a copy, and so has older names than the sender's log. */
class KafkaLostNamesTest extends LoneBrokerScenario {
    KafkaLostNamesTest(@TempDir Path folder) throws IOException {
        super(folder);
    }

    @Test
    void everyChangeThatWasConfirmedStandsAlthoughNoLeaderHadLooked() throws IOException {
        List.of("fast", "reused", "retired").forEach(this::register);
        try (Leader first = leader(1)) {
            publish(first, 100);
            commit("reused", 80);
            copyConsumers();
            retire("reused");
            List.of("reused", "gone", "risk").forEach(this::register);
            commit("risk", 40);
            await(() -> log.registry.find("risk").orElseThrow().id() == 40, () -> "the sweep");
        }
        retire("gone");
        retire("retired");
        register("unseen");

        putBackConsumers();
        commit("fast", 100);

        assertThat(firstLookOf(2))
                .containsExactly(
                        new BusCall.Cursor("fast", 100),
                        new BusCall.Cursor("reused", 0),
                        new BusCall.Cursor("risk", 40),
                        new BusCall.Cursor("unseen", 0));
    }

    @Test
    void aConfirmedDescriptionHasANameThatKafkaHasLost() throws IOException {
        register("old");
        publishAndStop(1, 100);
        copyConsumers();
        register("risk");
        putBackConsumers();

        try (var keyless = new KafkaBus(settings, List.of(STREAM))) {
            assertThat(keyless.call(new BusCall.Describe(STREAM), TIMEOUT).consumers())
                    .hasSize(1);
            assertThatThrownBy(() -> keyless.describeConfirmed(STREAM, Duration.ofSeconds(1)))
                    .isInstanceOf(KestrelException.class);
            leader(2);
            assertThat(keyless.describeConfirmed(STREAM, TIMEOUT).consumers()).contains(new BusCall.Cursor("risk", 0));
        }
    }

    @Test
    void aConsumerThatOpensBeforeTheLeaderIsBackDoesNotGetAnEarlierHoldersPosition() throws IOException {
        register("risk");
        publishAndStop(1, 100);
        commit("risk", 80);
        copyConsumers();
        retire("risk");
        register("risk");

        putBackConsumers();

        try (var keyless = new KafkaBus(settings, List.of(STREAM))) {
            assertThat(keyless.call(new BusCall.Describe(STREAM), TIMEOUT).consumers())
                    .containsExactly(new BusCall.Cursor("risk", 80));
            assertThatThrownBy(() -> keyless.register(STREAM, "risk", Duration.ofSeconds(5)))
                    .hasMessageContaining("no leader of " + STREAM);
            leader(2);
            try (var risk = StreamConsumer.open(keyless, STREAM, "risk")) {
                assertThat(risk.poll(TIMEOUT).get(0).id()).isEqualTo(1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 1800000000000000"})
    void aNameThatTheLogAndKafkaHaveBothForgottenLosesNothing(long generation, long term) throws IOException {
        register("fast");
        Registry backedUp = log.registry;
        copyConsumers();
        register("risk");

        putBackConsumers();
        log.registry = backedUp;

        Leader restoredOrForced = node(generation, term).fence();
        publish(restoredOrForced, 100);
        assertRiskLosesNothingUntilTheNamesAreConfirmed(restoredOrForced, generation, term);
    }

    @Test
    void aTableThatHasLostItsTailAndGrownBackIsReadAfresh() throws IOException {
        cursors();
        copy(settings.positions().toString());
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var reader = new CompactedTable(brokers, settings.positions(), probe);
                var other = new CompactedTable(brokers, settings.positions(), probe)) {
            reader.put(STREAM, "lost", CompactedTable.rowOf(1));
            assertThat(reader.of(STREAM)).containsOnlyKeys("lost");

            restartWithCopiesOf(settings.positions().toString());
            await(
                    () -> catchThrowable(() -> other.put(STREAM, "risk", CompactedTable.rowOf(1))) == null,
                    () -> "a write");

            assertThat(reader.of(STREAM)).containsOnlyKeys("risk");
        }
    }

    private void copyConsumers() throws IOException {
        copy(settings.positions().toString());
        copy(OFFSETS);
    }

    private void putBackConsumers() throws IOException {
        restartWithCopiesOf(settings.positions().toString(), OFFSETS);
    }
}
