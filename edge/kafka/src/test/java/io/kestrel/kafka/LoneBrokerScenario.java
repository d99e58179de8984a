package io.kestrel.kafka;

import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** For one broker that is restarted at will. */
@SuppressWarnings("NullAway.Init")
abstract class LoneBrokerScenario extends KafkaScenario {
    @TempDir
    Path scratch;

    LoneBrokerScenario(LocalKafka kafka) {
        super(kafka);
    }

    long cursorOf(String consumer) {
        return bus.call(new BusCall.Describe(STREAM), TIMEOUT).consumers().stream()
                .filter(cursor -> cursor.consumer().equals(consumer))
                .findFirst()
                .orElseThrow()
                .id();
    }

    long idBeforeFirstRecordOf(String consumer) {
        try (var stock = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name(consumer)))) {
            stock.assign(List.of(settings.partition(STREAM)));
            return ByteBuffer.wrap(stock.poll(TIMEOUT).iterator().next().value())
                    .getLong(1);
        }
    }

    /** Keeps a partition's log as it is now. */
    void copy(String partition) throws IOException {
        Files.copy(kafka.segmentOf(1, partition), scratch.resolve(partition));
    }

    /** A power cut, after which these partitions are as they were and the others have lost nothing. */
    void restartWithCopiesOf(String... partitions) throws IOException {
        kafka.kill(1);
        for (String partition : partitions) {
            Files.copy(scratch.resolve(partition), kafka.segmentOf(1, partition), StandardCopyOption.REPLACE_EXISTING);
        }
        kafka.start(1);
        kafka.awaitBrokers();
    }
}
