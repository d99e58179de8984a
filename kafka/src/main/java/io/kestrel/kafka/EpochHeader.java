package io.kestrel.kafka;

import io.kestrel.protocol.Epoch;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/** Who published a batch: a header on its last record, so that values never depend on who leads. */
final class EpochHeader {
    private static final String KEY = "kestrel-epoch";
    private static final int BYTES = 2 * Long.BYTES;

    private EpochHeader() {}

    static Header of(Epoch epoch) {
        return new RecordHeader(
                KEY,
                ByteBuffer.allocate(BYTES)
                        .putLong(epoch.generation())
                        .putLong(epoch.term())
                        .array());
    }

    static Optional<Epoch> read(ConsumerRecord<?, ?> record, String cluster) {
        return Optional.ofNullable(record.headers().lastHeader(KEY))
                .map(Header::value)
                .filter(value -> value.length == BYTES)
                .map(ByteBuffer::wrap)
                .map(value -> new Epoch(cluster, value.getLong(), value.getLong()));
    }
}
